# A TERM that was held up by an outage gave no grace

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** The `--hosts` command got TERM while its link was down. That came back just as it gave the hosts up, and their ranks were killed before they could save.

**Cause.** TCP delivered the signal and the Goodbye together, and a Goodbye killed at once.

**Fix.** The Goodbye to a host that is given up leaves ranks their grace, if they have been told to end. That of a killed command does not.

**Test.** `still_gives_the_grace` in `launch.Outages`.

**Cost.** Such ranks may outlive the command by `--grace`.

## Two more, by a second such tester

**A replaced host that had had a TERM** wrote over its spare's file, since the fix above made every Goodbye leave the grace. That to a replaced host no longer does (`killed_in_its_grace` in `launch.SparesAndFiles`). No cost is known.

**Under Slurm those ranks still got no grace,** because the command ended their `srun`, and so their step. We tried leaving that step to end by itself, and all six of the tester's ranks saved.
But the step of a daemon that is stopped then ran on for ever, which `a_silent_hosts_step_ends_with_the_command` forbids. The command sees the same silence in both. We undid that, and marked the test.

## The fix for Slurm

**Wrong guess.** We took it that the command had to tell the two silences apart. It need not: the step is left in both cases, and `scancel --ctld --signal=CONT` resumes it. A stopped daemon then reads its TERM and Goodbye, and ends. One that is cut off reads them when the outage is over.

| Option | Outcome |
|---|---|
| A time limit for the step, by `scontrol update StepId=` | Not built. Limits are whole minutes, so a stopped daemon's step would stay for longer than `a_silent_hosts_step_ends_with_the_command` allows. It would also put Slurm's `KillWait` in the place of the grace. |
| A process of ours that ends `srun` later | Not built. No time is right, since the outage can last longer. |
| Leave the steps of replaced hosts too | Not built. Their frozen ranks would be resumed, and could write over the spare's files. They are killed as before. |

**Tests.** `launch.GivenUpBySlurm`, and `a_silent_hosts_step_ends_with_the_command`, unchanged. Both ran on Slurm 22.05 only.

**Cost.** An `srun` outlives the command until its host is reached. A daemon that hangs for another reason keeps its step until the allocation ends.

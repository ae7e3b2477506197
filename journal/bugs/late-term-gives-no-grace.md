# A TERM that was held up by an outage gave no grace

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** The `--hosts` command got TERM while its link was down. That came back just as it gave the hosts up, and their ranks were killed before they could save.

**Cause.** TCP delivered the signal and the Goodbye together, and a Goodbye killed at once.

**Fix.** The Goodbye to a host that is given up leaves ranks their grace, if they have been told to end. That of a killed command does not.

**Test.** `still_gives_the_grace` in `launch.Outages`.

**Cost.** Such ranks may outlive the command by `--grace`.

## Two more, by a second such tester

**A replaced host that had had a TERM** wrote over its spare's file, since the fix above made every Goodbye leave the grace. That to a replaced host no longer does (`killed_in_its_grace` in `launch.SparesAndFiles`). No cost is known.

**Under Slurm those ranks still get no grace,** because the command ends their `srun`, and so their step. We tried leaving that step to end by itself, and all six of the tester's ranks saved.
But the step of a daemon that is stopped then ran on for ever, which `a_silent_hosts_step_ends_with_the_command` forbids. The command sees the same silence in both. We undid that, and `open.EndingsOfSlurm` is marked.

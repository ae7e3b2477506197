# A step of `srun` that gets none of its input

**Open.** With `--hosts slurm` on overloaded cores, a job sometimes never starts. By the code it names the host and ends at the start-up timeout, which we did not wait for.

**How we knew.** `launch.HostsOfSlurm` hung once, in the case that sends 1 MB through `cat`, so we first suspected our flow control. Twelve copies of that case and six busy loops on three cores brought it back.
In the three hangs that we looked at, no rank had started. One host's `sh` was still reading its input, and had not been given the line that makes it the daemon. This is Slurm 22.05.8.

| | hangs |
|---|--:|
| 0bf2be43 | 7 of 328 |
| The line is an argument of `srun`, so nothing is written until the daemon has spoken (85de1c70, reverted) | 18 of 415 |

**A wrong guess:** that Slurm drops only what comes while a step starts. In the second row all three daemons ran, but still no launcher did. So the step's input is probably dead for good.
We have not traced `srun` itself, nor shown that the fault is not ours.

**Left to try.** Trace the head's write and `srun`'s reads in a hang. Start a step again if its host is not ready within seconds.

**Test.** `every_step_of_slurm_gets_its_input` is marked. It makes no load of its own, and so seldom shows the bug.

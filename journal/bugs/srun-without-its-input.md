# A step of `srun` that gets none of its input

**Found by** `launch.HostsOfSlurm`, which hung once. With twelve copies of a job and six busy loops on three cores, 7 of 328 never started. This is Slurm 22.05.8.

**Cause.** `srun` fails its own handshake with `slurmstepd`. In three hangs of three it had printed `io_init_msg_unpack: unpack error` and `failed reading io init message`. In the one that we traced it had closed
the step's only connection for streams, and both went on waiting for the task. Why Slurm cannot read its own greeting we did not find out.

**Wrong guesses.** Our flow control, and that Slurm drops what comes while a step starts: with the first line as an argument (85de1c70, reverted), 18 of 415 hung.

**Fix.** A step through which no daemon has spoken after 5 s is ended and started again. The time doubles, so a slow prolog gets through too.
Under such a load 255 jobs of 255 then ran. Five steps printed that error, and just those were started again.

**Test.** `a_step_that_gets_no_input_is_started_again` in `launch.HostsOfSlurm`, whose first `srun` is deaf. It replaces a marked test that seldom showed the bug.

**Cost.** A step whose prolog takes over 5 s is started more than once.

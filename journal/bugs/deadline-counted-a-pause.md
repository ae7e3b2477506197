# With a deadline, a pause of the whole job failed it

**Showed.** Found by an independent tester of the core. With a deadline of 2 s, all ranks were stopped for 3 s while one was 50 ms late. All then
failed with "waited in vain". PyTorch always sets a deadline.

**Cause.** The waiting rank and the engine both counted real time, and so their own pause.

**Fix.** Both read `RunningTime`, a clock that the watchdog's thread winds. It leaves out the process's pauses, and the quarantine after a long one,
which holds up the late rank too. The waiter's own looks would not do: one that calls `lc_test` every second would seem paused all the time.
The protocol asks through `NodeIo::running_time`, which in the simulator is the time itself.

**Test.** `Deadline.LeavesOutAPauseOfTheWholeJob`, in `runtime.deadline_*`. `Deadline.CountsTheTimeBetweenTwoTests` passed before, and guards the other side.

**Cost.** With a deadline, two loads for each look at it. A pause still counts for up to a tenth of `LATECOMER_TIMEOUT`, because the watchdog
cannot tell a shorter one from its own sleep. If that thread is starved for longer, the deadline comes later.

**What failed.** Nothing else was tried.

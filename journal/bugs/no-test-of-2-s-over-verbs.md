# Nothing tested the 2 s over verbs

**Showed.** Every `verbs_` scenario had a timeout of 6 s.

**Cause.** The emulated machine is ten or twenty times slower than a real one, and slower still on a busy host, but its clock was the host's.

**Fix.** With `rdma-guest -i`, its clock counts instructions while it is busy, at 2 ns each. `verbs_timed_kill` and `verbs_timed_cut` run there with the default timeout.

**Test.** `rdma.Deadlines`. In 16 more such jobs on an overloaded host, kills were reported within 0.72 s and cuts within 1.55 to 1.71 s.

**Cost.** About a minute of one core.

**What failed.** With four emulated cores, QEMU 7.2 did not boot in 150 s with that clock. So all ranks share one.

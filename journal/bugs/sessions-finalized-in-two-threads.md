# Two threads that finalized their sessions at once made a clean exit a loss

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Under Open MPI 5, the ranks that were still at work printed "lost rank 1" and ended, in 3 jobs of 6.

**Cause.** The count of sessions was read before the real call and lowered after it. Neither thread took its session for the last, so neither ended [the lookout](frozen-node-outside-the-world.md).

**Fix.** The count is lowered and read in one step, before the call.

**Test.** `test_two_threads_may_finalize_the_last_sessions_at_once` in `mpi.RareCalls`.

**Cost.** None known.

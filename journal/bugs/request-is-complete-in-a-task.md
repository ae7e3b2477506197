# `MPIX_Request_is_complete` crashed a task of MPICH's

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A task of `MPIX_Async_start` that looked at a sum's request was freed twice.

**Cause.** MPICH's progress runs such tasks. The shim's version of that call probed or tested, and so ran the task again.

**Fix.** In that call the shim makes no probe, and tests only rounds that have ended. It leaves alone a request that a wait is settling.

**Test.** `test_a_task_of_mpichs_may_look_at_a_sums_request` in `mpi.RareCalls`.

**Cost.** An atomic exchange in each wait or test of one of our requests. It was not timed.

**Left.** On a progress thread, such a task can wait for the backlog's mutex while its holder waits for MPICH's lock of tasks. A tester of the fix saw that in 4 jobs of 5, and in 1 of 5 before it. Only trying that mutex should mend it, but was not tested.

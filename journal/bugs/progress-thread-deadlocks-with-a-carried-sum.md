# A progress thread's task deadlocked with a long carried sum

**Found by** an independent tester (a model) of the MPI shim's fixes.

**Showed.** Under MPICH 5, a task called `MPIX_Request_is_complete` on a progress thread while the main thread waited for a sum of 100,000 `long double`. Four jobs of five hung.

**Cause.** The waiter held the backlog's lock, and its `MPI_Test` waited for MPICH's lock of tasks. The task held that, and waited for the backlog's.

**Fix.** A task leaves the backlog alone while another thread advances it. A tester of that found the same deadlock through `MPI_Request_free`, which now never advances it.

**Test.** `test_a_progress_threads_task_may_look_at_a_request_during_a_long_sum` in `mpi.RareCalls`.

**Cost.** None known.

**Left.** A task that starts a nonblocking collective still waits for the backlog's lock, which it needs to keep the order (`test_a_task_of_mpichs_may_start_a_collective_during_a_long_sum`, marked). Releasing that lock around `MPI_Test` was not tried.

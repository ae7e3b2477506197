# A carried sum stood still during MPICH's own calls

**Found by** an independent tester (a model) of the connectors.

**Showed.** One rank waited for a long nonblocking sum before `MPIX_Stream_comm_create`, and the other after it. The job hung.

**Cause.** Only the shim starts a sum's later rounds, and it saw none of MPICH's `MPIX_` calls. Nor could `MPIX_Request_is_complete` ever see one of its requests end.

**Fix.** The shim defines those that are collective, block, or test a request.

**Test.** `test_a_carried_sum_goes_on_during_mpichs_own_calls` in `mpi.RareCalls`. `mpi.EveryCall` now goes through the `MPIX_` names too.

**Cost.** None is known. Nothing was timed.

# Calls succeeded on a revoked communicator

**Found by** mpi4py's own `test_ulfm`, under Open MPI 5.

**Showed.** After `MPIX_Comm_revoke`, a barrier that was taken succeeded, and so did a send to `MPI_PROC_NULL`. Plain MPI gives `MPIX_ERR_REVOKED`.

**Cause.** The shim heeded revocations only in a job that was started with ULFM. And it made the send by `MPI_Isend`, which does not look.

**Fix.** Under Open MPI, a revocation always aborts the library's communicator. A send to `MPI_PROC_NULL` goes to the blocking call.

**Test.** `test_a_revocation_counts_in_a_job_that_was_started_without_ulfm` in `mpi.RareCalls`.

**Cost.** None is known. Nothing was timed.

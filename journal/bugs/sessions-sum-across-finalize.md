# A session's sum failed across `MPI_Finalize`

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** One rank started a sum on a session's communicator before `MPI_Finalize`, and another after it. The job ended with a mismatch.

**Cause.** The first rank's sum was taken, and the second's carried, since the library stops with the world.

**Fix.** The shim notes where each communicator comes from (`src/mpi/origins.hpp`). One that is made from groups while any member has a session open is a session's, and so are its descendants. Their sums are always carried.
The world's communicators keep their guarantees, and their persistent sums are now taken even while a session is open.

**Test.** `test_a_sessions_sum_may_start_on_either_side_of_mpi_finalize` in `mpi.RareCalls`.

**Cost.** In a program that has both a world and sessions, sums on the sessions' communicators are exact, but no longer agreed.

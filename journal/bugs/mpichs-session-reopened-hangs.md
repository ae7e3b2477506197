# Under MPICH 5, a session that was opened again hung

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Of 36 jobs that opened and closed a session a dozen times, 27 hung in MPICH's exchange of addresses. Plain MPICH does so too if its ranks sleep up to 30 ms before `MPI_Session_finalize`.

**Cause.** The race is MPICH's. The shim set it off by ending its lookout just before that call, which takes each rank another time.

**Fix.** The lookout ends after the call.

**Test.** The tester's program then ended in 5 jobs of 5. It is not among our tests, since a busy machine can set the race off too. `test_a_session_is_watched_until_mpi_has_finalized_it` in `mpi.RareLosses` checks the order.

**Cost.** None known.

# Under MPICH 5, unread letters aborted `MPI_Finalize`

**Showed.** In CI, `mpi.current_mpich_lost_rank_by_default` passed on every rank, and then MPICH aborted: "Communicator being freed has 2 unmatched message(s)".

**A wrong guess.** That a carried sum or its barrier had left them. MPICH looks only for point-to-point messages, and the abort came after the program's last free.

**Cause.** The shim freed its own communicator as it stopped. A meeting (`src/mpi/meeting.hpp`) that is given up leaves letters there, by design.
In that test the ranks meet once more before they leave, and one that already knows of the loss reads nothing. A missed deadline in a communicator's first sum did the same.
MPICH raises the error on the world, so programs with `MPI_ERRORS_RETURN` there never saw it.

**Fix.** That communicator is never freed, and ends with MPI. Reading all letters first would need another meeting, with ranks that may be lost.

**Elsewhere.** The shim frees four other communicators. The roll call's copy has had all its greetings, unless MPI has failed. The two merged ones and a persistent sum's copy carry only collectives.

**Test.** `test_a_job_finalizes_though_a_rank_has_skipped_the_sum_that_sets_a_communicator_up`. Before the fix it gave the same message, with the same handle and count.

**Cost.** None: the communicator already lasted until `MPI_Finalize`.

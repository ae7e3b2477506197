# Under the shim, a loss before a communicator's first sum ended a job that handles errors

**Showed.** An independent tester of the bindings froze a rank before the first sum on a ninth communicator. With `MPI_ERRORS_RETURN`, the survivors were ended instead of getting the code.

**Cause.** That sum sets the communicator up, by blocking collectives of MPI's, which cannot be interrupted.

**Fix.** The members first meet in a nonblocking barrier, which is polled. If a member is lost and the barrier does not end, that call and all later ones that would be taken raise the error.

**Test.** `mpi.*_lost_rank_before_set_up`.

**Cost.** One barrier of MPI's for each set-up outside a constructor, and one open request after a loss. UCX warns of that at the exit.

**Still open.** A loss during the set-up itself, after all have met, still ends the job, as in a constructor. So does a long wait for a survivor after a loss elsewhere.
Ranks that gave up at different steps would leave MPI to match unlike collectives, so we wrote no fix.
The second has a test, `test_the_survivors_first_sum_on_a_communicator_waits_for_a_late_one` in `mpi.OpenBugs`.

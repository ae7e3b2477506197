# Under the shim, a loss before a communicator's first sum ends a job that handles errors

**Showed.** An independent tester of the bindings froze a rank before the first sum on a ninth communicator. With `MPI_ERRORS_RETURN`, the survivors were ended instead of getting the code.

**Cause.** That sum sets the communicator up, by blocking collectives of MPI's, which cannot be interrupted.

**What failed.** The members first met in a nonblocking barrier, which was polled, and a loss was then an error. A tester of that fix found two worse bugs, so we undid it:

- MPI cannot cancel the barrier. The lost rank resumed, passed it, and went on to our next collective, which MPI matched with one of the survivors' own. A maximum was wrong, with success.
- Under Open MPI the barrier collided with an open `MPI_Comm_idup`, and a correct program hung.

**Still open.** The job ends with the lost rank's name, as in a constructor. `test_the_survivors_first_sum_on_a_communicator_waits_for_a_late_one` in `mpi.OpenBugs` is expected to fail.

For the same reason `LATECOMER_DEADLINE` does not hold in that call, as a tester of the fix found: a sum succeeded after 4 s with a deadline of 1 s. It would need the same polled wait. `test_the_deadline_holds_in_the_sum_that_sets_a_communicator_up` is expected to fail.

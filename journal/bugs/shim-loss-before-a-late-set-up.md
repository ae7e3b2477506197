# Under the shim, a loss before a communicator's first sum ends a job that handles errors

**Showed.** An independent tester of the bindings froze a rank before the first sum on a ninth communicator. With `MPI_ERRORS_RETURN`, the survivors were ended instead of getting the code.

**Cause.** That sum sets the communicator up, by blocking collectives of MPI's, which cannot be interrupted.

**What failed.** The members first met in a nonblocking barrier, which was polled, and a loss was then an error. A tester of that fix found two worse bugs, so we undid it:

- MPI cannot cancel the barrier. The lost rank resumed, passed it, and went on to our next collective, which MPI matched with one of the survivors' own. A maximum was wrong, with success.
- Under Open MPI the barrier collided with an open `MPI_Comm_idup`, and a correct program hung.

For the same reason `LATECOMER_DEADLINE` did not hold in that call.

**Fix.** The set-up makes no collective of MPI's. The members exchange polled messages on the shim's own communicator (`src/mpi/meeting.hpp`). Each names the communicator and the step, so a late one matches nothing, also among threads.
The name comes from the constructor's vote, or for `MPI_Comm_idup` from the parent's name. A member's loss or the deadline ends the wait, and fails all later calls that would be taken there. The loss of another rank does not.

**Left.** Under ULFM there is no such mail, and the set-up still waits in MPI. The deadline's error names the rank that was awaited, which may itself be waiting.

**Test.** In `tests/mpi/whole_step_test.py`: `test_the_first_sum_on_a_communicator_returns_the_loss_of_a_member`, `test_the_survivors_first_sum_on_a_communicator_waits_for_a_late_one` and `test_the_deadline_holds_in_the_sum_that_sets_a_communicator_up`.

**Cost.** The vote is an allgather of 32 bytes a rank, and no longer an allreduce.

**Tried under ULFM.** Communicators were named after their parents, a revocation or a known loss ended the meeting, and the mailbox acknowledged losses. The deadline then held. But after a non-member's death, the survivors' first sum hung in 11 jobs of 12, with a rank waiting for a letter.
We did not trace why, and did not keep it. Probing each sender by its rank has not been tried. `test_under_ulfm_the_deadline_holds_in_a_first_sum` is marked.

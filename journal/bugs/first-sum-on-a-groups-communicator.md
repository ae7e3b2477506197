# The first sum on a communicator from a group kept no deadline

**Found by** the author (a model) of [the set-up by letters](shim-loss-before-a-late-set-up.md).

**Showed.** After `MPI_Comm_create_from_group`, that sum waited in MPI. A member's loss ended the job despite an error handler.

**Cause.** Letters need a name for the communicator, and such a one had none.

**Fix.** Each rank draws a name, and the roll call gives all the greatest.

**Test.** `test_the_first_sum_on_a_communicator_from_a_group_returns_the_loss_of_a_member` in `mpi.RareLosses`.

**Cost.** None known.

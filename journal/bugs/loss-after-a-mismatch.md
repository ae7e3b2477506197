# Under the shim, no loss was noticed once the world had had a mismatch

**Showed.** An independent tester of the bindings went on with MPI's own calls after such an error, and then froze a node. A receive from it had no error.

**Cause.** The shim listened to the world's communicator, which fails only once. A deadline or an abort would have done the same.

**Fix.** The shim keeps a spare communicator of all ranks, on which it makes no call. It believes that one only if the world has failed for another cause than a loss.

**Test.** `test_a_loss_is_noticed_after_the_world_has_had_a_mismatch` in `tests/mpi/whole_step_test.py`.

**Cost.** Every job under the shim has one more communicator, with its detection, two of MPI's allgathers at the start and a barrier at the end. That was not timed.
Summaries and `latecomer status` show it.

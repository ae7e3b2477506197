# Under the shim, no loss was noticed once the world had had a mismatch

**Showed.** An independent tester of the bindings went on with MPI's own calls after such an error, and then froze a node. A receive from it had no error.

**Cause.** The shim listened to the world's communicator, which fails only once. A deadline or an abort would have done the same.

**Fix.** The shim keeps a spare communicator of all ranks, on which it makes no call. It believes that one only if the world has failed for another cause than a loss.

**Test.** `test_a_loss_is_noticed_after_the_world_has_had_a_mismatch` and `test_an_error_that_is_no_loss_sets_no_limit_to_finalizing` in `tests/mpi/whole_step_test.py`.

**Cost.** Every job under the shim has one more communicator, with its detection, two of MPI's allgathers at the start and a barrier at the end. That was not timed.
Summaries and `latecomer status` show it.

**What failed.** At first any error in freeing the spare sounded the alarm, which gives `MPI_Finalize` 10 s. The same tester missed a deadline and then saved a checkpoint
for 14 s: the spare missed its deadline too, and the job was killed. A mismatch or an abort that a rank first met in `MPI_Finalize` had always done the same.
Now, if the world has failed, the ranks meet on the spare, and the alarm sounds for a loss. For another error it sounds only if the world's failure was new in `MPI_Finalize`,
as when that call itself misses the deadline. Once the spare has missed its deadline, a loss in the rest of `MPI_Finalize` [is not noticed](loss-late-in-mpi-finalize.md).

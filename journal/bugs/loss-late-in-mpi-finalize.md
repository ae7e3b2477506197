# Under the shim, a loss late in `MPI_Finalize` is not noticed after an earlier error

**Showed.** It was foreseen with [the spare communicator](loss-after-a-mismatch.md), and then reproduced under Open MPI and MPICH. Three ranks have a mismatch, with `LATECOMER_DEADLINE=0.5s`. Two enter
`MPI_Finalize`, and the third freezes 2 s later. The two go on waiting. With a deadline of 60 s they name the lost rank and end the job, 10 s after they have noticed.
No result is affected, and there is no deadline by default.

**Cause.** Once the world has failed, the ranks meet in a barrier on the spare. That misses the deadline too, which must not end the job: the late rank may be saving its state.
But a communicator fails only once, so nothing listens while the others wait in the real `MPI_Finalize`.

**Fix.** Before that barrier, the ranks wait for each other [by letters](shim-loss-before-a-late-set-up.md), while the spare only listens. Its failure ends that wait, and nothing is sent once it has failed. Not so under ULFM, where no alarm sounds.

**Options that lost:**

- A spare without a deadline needs a new call in `latecomer.h`. The deadline is a setting of the process.
- A second spare costs every job one more communicator, and would have to outlive MPI.
- The ranks could wait in MPI's own nonblocking barrier while the spare only listens. But all must then make that call, and they need not agree on why the world has failed. After a loss it would
  send to a dead rank, and MPI might abort a survivor that is writing its checkpoint.

**Test.** `test_a_loss_ends_a_finalize_that_has_outlasted_the_deadline_after_an_error` in `mpi.OpenMpiErrors`.

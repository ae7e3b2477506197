# A frozen node hung calls on the files and windows of a session or a spawn

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** With an error handler, `MPI_Win_fence` and `MPI_File_open` waited for ever, in 11 jobs of 11. On the world they ended the job in words.

**Cause.** Such a call is ended only if a member is lost. Members were ranks of the world, and [a lookout](frozen-node-outside-the-world.md) did not say whom it had lost.

**Fix.** Each lookout numbers its ranks, and notes which survive. Members from outside the world go by those numbers.

**Test.** `test_with_a_handler_a_call_on_a_file_of_theirs_ends_the_job` in `mpi.RareLosses`.

**Cost.** None known.

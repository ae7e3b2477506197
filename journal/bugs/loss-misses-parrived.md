# A loop over `MPI_Parrived` never heard of a loss

**Showed.** An independent tester of the bindings froze a node, under MPICH with an error handler. A survivor that waited for a partition had no error after 8 s.

**Cause.** The shim did not define that call.

**Fix.** It raises the error, as `MPI_Win_test` does. The tester's case now takes 0.86 s.

**Test.** `test_and_so_does_a_loop_that_waits_for_a_partition` in `tests/mpi/whole_step_test.py`.

**Cost.** None that we know of.

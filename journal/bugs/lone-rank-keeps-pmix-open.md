# Under `prterun -n 1`, `_exit(0)` after `MPI_Finalize` gave exit code 1

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** The launcher took the rank for crashed.

**Cause.** The shim had asked PMIx for the job's size, in a session that only a static destructor closed.

**Fix.** That session is closed at once.

**Test.** `test_nor_under_one_that_states_no_size_or_behind_a_script` in `mpi.AnotherMpi`.

**Cost.** None known.

# A sum of `MPI_REAL16` crashed a program of sessions

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Under Open MPI 5, every such sum ended in SIGSEGV.

**Cause.** The shim [asks MPI for the type's format](real16-read-in-another-format.md) by `MPI_Reduce_local`, which crashes there without a world.

**Fix.** Without one, the named type is quadruple, and a selected kind goes by its digits.

**Test.** `test_a_program_of_sessions_may_sum_quadruple_numbers` in `mpi.RareCalls`.

**Cost.** None known.

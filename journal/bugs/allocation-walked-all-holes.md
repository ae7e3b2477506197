# Each allocation walked all holes

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** With 75,000 holes that were too short, calls of `MPI_Alloc_mem` took over 20 s in all. `lc_alloc` has the same heap.

**Cause.** It took the first gap that fitted.

**Fix.** Gaps are also indexed by length, and the shortest that fits is taken.

**Test.** `test_holes_do_not_slow_mpi_alloc_mem`.

**Cost.** A second index of the gaps, not timed.

# A linked library that wraps MPI's calls was half bypassed

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A library gave each member of an ensemble a world of its own. Under the preloaded shim, the size was 2 and a sum of ones was 4.

**Cause.** The shim came first for the calls that it defines, and went straight to MPI. The others still reached the library.

**Fix.** As it is loaded, the shim points each of its `MPI_` names at the wrapper behind it, if there is one. The wrapper's `PMPI_` call then reaches the shim, so sums stay exact.

**Test.** `test_a_linked_wrapper_keeps_the_calls_that_the_shim_takes`.

**What failed.** At first every wrapper got its calls. A tester of the fix wrote one that finds MPI's function by `dlsym` in its constructor, which runs before the shim's. MPI then rounded the sums.
So a wrapper that imports `dlsym`, and not the `PMPI_` name, is passed over as before (`test_one_that_has_looked_mpi_up_takes_no_sum_past_the_shim`).

**Left.** Such a library must be preloaded before the shim. So must one that wraps the `PMPI_` name as well, since it cannot be told from a layer of MPI itself.

# A linked library that wraps MPI's calls was half bypassed

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A library gave each member of an ensemble a world of its own. Under the preloaded shim, the size was 2 and a sum of ones was 4.

**Cause.** The shim came first for the calls that it defines, and went straight to MPI. The others still reached the library.

**Fix.** As it is loaded, the shim points each of its `MPI_` names at the wrapper behind it, if there is one. The wrapper's `PMPI_` call then reaches the shim, so sums stay exact.

**Test.** `test_a_linked_wrapper_keeps_the_calls_that_the_shim_takes`.

**Left.** A library that wraps the `PMPI_` name as well cannot be told from a layer of MPI itself, and must be preloaded before the shim.

# A linked library that wraps MPI's calls was half bypassed

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A library gave each member of an ensemble a world of its own. Under the preloaded shim, the size was 2 and a sum of ones was 4.

**Cause.** The shim came first for the calls that it defines, and went straight to MPI. The others still reached the library.

**Fix.** As it is loaded, the shim points each of its `MPI_` and `PMPI_` names at the wrapper behind it, if there is one. The wrapper then finds the shim wherever it looks for MPI, so sums stay exact.
The shim's own calls are bound past all wrappers. One that wrapped `PMPI_Comm_size` had made it refuse the job, or crash.

A wrapper's constructor runs before the shim's, when `dlsym` still gives MPI's own functions. So the shim replaces those addresses in all variables and anonymous pages that are in use, other than MPI's own.
A first version searched only the heap and one segment, and a tester of it had sums rounded by a large block, a thread's variable and `patchelf`.

**What failed.** Passing over each call of a wrapper that imports `dlsym`, and not that call's `PMPI_` name. Another tester's ensemble was half bypassed again, since its `MPI_Init` called `PMPI_Init_thread`.

**Test.** In `tests/mpi/plug_ins_test.py`: `test_a_linked_wrapper_keeps_the_calls_that_the_shim_takes`, `test_one_that_has_looked_mpi_up_takes_no_sum_past_the_shim` and `test_a_wrapper_of_pmpi_names_may_change_what_the_world_is`.

**Cost.** A program with such a wrapper has that memory read once, before `main`. It was not timed.

**Later.** [A wrapper that only a library links](wrapper-displaced-by-the-shims-mpi.md), and [a library that wraps nothing](address-of-mpis-kept-by-a-constructor.md).

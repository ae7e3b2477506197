# A linked library that wraps MPI's calls was half bypassed

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A library gave each member of an ensemble a world of its own. Under the preloaded shim, the size was 2 and a sum of ones was 4.

**Cause.** The shim came first for the calls that it defines, and went straight to MPI. The others still reached the library.

**Fix.** As it is loaded, the shim points each of its `MPI_` and `PMPI_` names at the wrapper behind it, if there is one. The wrapper then finds the shim wherever it looks for MPI, so sums stay exact.
The shim's own calls are bound past all wrappers. One that wrapped `PMPI_Comm_size` had made it refuse the job, or crash.

A wrapper's constructor runs before the shim's, when `dlsym` still gives MPI's own functions. So the shim replaces those addresses on the heap, and in the variables of the wrapper and of any library that imports `dlsym`.

**What failed.** Passing over each call of a wrapper that imports `dlsym`, and not that call's `PMPI_` name. Another tester's ensemble was half bypassed again, since its `MPI_Init` called `PMPI_Init_thread`.

**Test.** In `tests/mpi/plug_ins_test.py`: `test_a_linked_wrapper_keeps_the_calls_that_the_shim_takes`, `test_one_that_has_looked_mpi_up_takes_no_sum_past_the_shim` and `test_a_wrapper_of_pmpi_names_may_change_what_the_world_is`.

**Cost.** A program with such a wrapper has that memory read once, before `main`. It was not timed.

**Left.** If the constructor keeps the address elsewhere, as in a mapping of its own or under another `malloc`, the wrapper gets its calls but MPI rounds those sums
(`test_a_wrapper_that_hides_mpis_address_takes_no_sum_past_the_shim`, marked).

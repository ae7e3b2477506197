# A wrapper that only a library links was bypassed

**Found by** an independent tester (a model) of the MPI shim. 0bf2be43 had it too.

**Showed.** A program called a solver, which linked MPI and a wrapper that gives each member of an ensemble a world of its own. Sums of ones were 2, 2 and 1 under plain MPI, and 3, 3 and 3 under the shim.

**Cause.** The linker searches breadth first. The shim's own dependency moved MPI before the solver's dependencies, so the wrapper came behind MPI.

**Fix.** As it is loaded, the shim works out from the objects' lists of dependencies which of them would have come before MPI. It points MPI's symbols at their wrappers, which it then treats [as any others](linked-wrapper-half-bypassed.md).
Taking every loaded wrapper would be wrong, since plain MPI bypasses one too if the program itself links MPI.

**Test.** In `tests/mpi/plug_ins_test.py`: `test_a_wrapper_that_only_a_library_links_gets_its_calls`, `test_unless_mpi_comes_first_without_the_shim_too` and `test_such_a_wrapper_that_looks_for_mpi_behind_itself_must_be_preloaded`.

**Cost.** Such a wrapper is refused if it may find MPI by `dlsym`, even one that only measures, and whose bypass did no harm. `RTLD_NEXT` finds nothing behind it, and its constructor has asked before the shim's runs. Preloading it works.

**Left.** That refusal, and a wrapper that comes with a later `dlopen`: MPI is then in the global scope already, and the shim is not told of the opening. Both have marked tests in `mpi.OpenBugs`.

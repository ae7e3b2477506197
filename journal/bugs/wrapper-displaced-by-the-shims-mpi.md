# A wrapper that only a library links was bypassed

**Found by** an independent tester (a model) of the MPI shim. 0bf2be43 had it too.

**Showed.** A program called a solver, which linked MPI and a wrapper that gives each member of an ensemble a world of its own. Sums of ones were 2, 2 and 1 under plain MPI, and 3, 3 and 3 under the shim.

**Cause.** The linker searches breadth first. The shim's own dependency moved MPI before the solver's dependencies, so the wrapper came behind MPI.

**Fix.** As it is loaded, the shim works out from the objects' lists of dependencies which of them would have come before MPI. It points MPI's symbols at their wrappers, which it then treats [as any others](linked-wrapper-half-bypassed.md).
Taking every loaded wrapper would be wrong, since plain MPI bypasses one too if the program itself links MPI.

A library's constructor may call `MPI_Init` before the shim's has run. That call is handed to the wrapper too, or it would see all calls but the first. A tester of the fix had a profiler crash so.

**What failed.** Serving a wrapper that uses `dlsym` if it also imports each call's `PMPI_` name, and refusing the others. That tester's profilers, which had run while they were bypassed, then crashed or were refused. `RTLD_NEXT` finds nothing behind such a wrapper, and MPI's handle gives the wrapper itself. Rebinding its `dlsym` would come too late for its constructor.

**Test.** In `tests/mpi/plug_ins_test.py`: `test_a_wrapper_that_only_a_library_links_gets_its_calls`, and the four after it.

**Cost.** None known.

**Left.** Such a wrapper is still bypassed if it or anything that it links uses `dlsym`, even `libgomp`, or if another wrapper of the same call does. The shim warns of that, which is no fix. It says nothing of one that comes with a later `dlopen`, of which the shim is not told. Both have marked tests in `mpi.OpenBugs`.

**Later.** [All such wrappers are refused](wrapper-that-no-call-reaches.md), and this code is gone. 90f3ae10 has it.

# The shim crashed four kinds of program that run without it

**Found by** an independent tester (a model) of the MPI shim.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| With Clang's ThreadSanitizer, before `main` | The shim's constructor runs before the sanitizer has started, and calls its interceptors | It starts the sanitizer, as an instrumented library does | `test_a_program_may_be_built_with_clangs_thread_sanitizer` |
| In `MPI_Init`, while another thread closed a library | The checks read a list of libraries after the linker's walk | They read within the walk, and keep copies. `lc_init` had the same fault | `LoadedObjects.StayWhileTheyAreVisited` |
| `SIGFPE` in a sum of `MPI_REAL16` under Open MPI 5 | The probe of MPI's format adds a subnormal number | Traps are masked for it | `OtherFloatingTypes.OfFortranAreExactOrRefusedWhereMpiMisreadsThem` |
| A serial plug-in's `MPI_FINALIZE` ended the real MPI | The shim defines that name for the static linker, and so hid the plug-in's own | It hides the name once it is loaded | `test_a_plug_ins_own_stand_in_for_fortrans_finalize_does_not_end_mpi` |

**Wrong guess.** That the first was our lock around the walk. Without the lock it crashed in the interceptor of `dl_iterate_phdr`.

**Cost.** Another thread's `dlclose` waits while the checks read symbols.

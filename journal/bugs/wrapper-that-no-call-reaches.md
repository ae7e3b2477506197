# The shim bypassed wrappers of MPI's calls

**Found by** an independent tester (a model) of the MPI shim. It was a known issue of 90f3ae10.

**Showed.** Python opened a solver that links a wrapper, which gives each rank a world of its own. A sum of ones was 1 under plain MPI, and 2 under the shim. So it was for a wrapper that uses `dlsym`, if only a library linked it.

**Cause.** The shim brings MPI forward in the linker's order, before the wrapper. [Its repair](wrapper-displaced-by-the-shims-mpi.md) guessed at what the order would have been, and knew nothing of a later `dlopen`.

**Fix.** One rule replaces that: while MPI runs, no library behind MPI may define one of MPI's C calls. Those are the names that have a `PMPI_` form in MPI's library. The Fortran libraries of Open MPI 4.1 and 5.0 and of MPICH 4.0 and 5.0 define none of them.

**How to hear of a later `dlopen`.**

| Option | |
|---|---|
| Compare `dlpi_adds` in each call | Not built. Every short call would take two locks. Calls that the shim does not define, such as `MPI_Comm_size`, would give wrong answers until the next one that it does |
| Define `dlopen` | Not built. It searches the run path of its caller, which would become the shim |
| Define `__gmon_start__` | Chosen. Each library's start-up code calls it, so the job ends within `dlopen`, and MPI's calls pay nothing. `dlpi_adds` says which libraries are new |

**Wrong guess.** That no test had such a library by accident. A wrapper's helper, built from the same file, wrapped the same calls behind MPI. It now wraps nothing.

**Test.** In `tests/mpi/plug_ins_test.py`: `test_a_wrapper_that_only_a_library_links_is_refused_unless_it_is_preloaded`, and the five after it.

**Cost.** A wrapper that only a library links must now be preloaded. One that plain MPI bypasses too is refused as well, and so is a wrapper that only its own `RTLD_DEEPBIND` plug-in uses.
The hook is not called if the program has its own, as with `-pg`, or if no new library has the compiler's start-up code. The refusal then comes with the next library that calls it, or in `MPI_Finalize`.

**Too wide at first.** A tester found that the refusal ended right programs that link sequential MUMPS, as Debian's Ipopt does, and that the shim no longer ran under Valgrind, whose preloaded library asks to be first.
Both now rest on one test: whether the library itself names a call of MPI's or `dlsym`. That also replaced the exception for `libpthread` by its name.

**Too narrow then.** A wrapper that passes its calls on only through another library was not noticed. Now the libraries that it links count too, if they name a call of MPI's (`test_also_if_it_reaches_mpi_only_through_other_libraries`).
Their `dlsym` does not count. Debian's `libdmumps_seq` defines four stand-ins and links LAPACK, which may link `libgomp`, and that names `dlsym`. By what a library names, it cannot be told from a wrapper whose helper looks MPI up, so that one is still bypassed.

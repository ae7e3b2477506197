# A profiler brought Open MPI 5's overrun of a request back

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** With a profiler of the `PMPI_` names preloaded before the shim, [a Fortran program's heap was overwritten](fortran-overruns-the-shims-request.md) again.

**Cause.** The shim knew the Fortran library by the call's return address, which was now the profiler's.

**Fix.** It looks through the innermost 32 frames for that library, and asks whether it is in its procedure for this very call. A profiler's own request, made within another procedure, gets no stand-in.

**Test.** `test_the_heap_stays_whole_behind_a_profiler`.

**Cost.** A walk of the stack in five nonblocking or persistent calls under Open MPI. It was not timed.

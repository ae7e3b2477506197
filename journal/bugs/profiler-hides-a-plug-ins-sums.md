# Beside a linked profiler, a plug-in's sums were rounded

**Found by** an independent tester (a model) of installations.

**Showed.** A program was linked with a tool that wraps `MPI_Allreduce`. Its `RTLD_DEEPBIND` plug-in got 0 for the sum of 1e100, 1, -1e100 and 1.

**Cause.** The shim [redirected](plug-in-bypasses-the-shim.md) the next definition of each name, which was the tool's, and left MPI's own.

**Fix.** It finds MPI's library by a function that no tool has a reason to define, and redirects and calls the definitions there. That also covers a tool that wraps `PMPI_` names, and a program that
has MPI before the shim, all of whose sums had been rounded.

**Test.** `test_beside_a_profiler_that_comes_behind_the_shim` and `test_if_mpi_comes_before_the_shim` in `mpi.OpenMpiPlugIns` and `mpi.MpichPlugIns`.

**Cost.** A tool that wraps `PMPI_` names must be preloaded before the shim, as other profilers must. Behind it, its own search for the next definition would find the shim again.

# `MPI_Request_get_status_all` never saw a sum end

**Showed.** Under MPICH 5, a loop over that call, or its `_any` or `_some`, spun for ever.

**Cause.** They came with MPI 4.1, and the shim did not define them, so nothing settled its requests. A persistent sum would have looked inactive, and so finished.

**Fix.** The shim defines them by their symbols, and finds MPI's at run time. A test of `MPI_VERSION` lost, because a shim may run under a newer MPI than it was built with.

**Test.** `Nonblocking.SumsEndInTheTestsThatFreeNothing` and `Persistent.SumsEndInEveryWaitAndTest`, in `mpi.current_mpich_sums`.

**Cost.** A program that looks such a name up finds it even if its MPI lacks the call, which is then an error.

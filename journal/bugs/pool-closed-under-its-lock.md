# The shim kept MPI moving while it held the lock of its pool

**Showed.** Only by reading. If MPI ended a freed communicator during the barriers of `MPI_Finalize`, the shim would have waited for its own
lock.

**Cause.** `CommPool::close` freed the communicators under the lock, and waiting probes MPI.

**Fix.** It takes the list out first.

**Test.** `Ending.MpiMayEndCommunicatorsWhileItWaits`, which hung before. It ends them itself, from inside the wait: Debian's MPICH ended a
communicator inside `MPI_Comm_free` or a call on its request in every case that we tried, never in a probe.

**Cost.** None.

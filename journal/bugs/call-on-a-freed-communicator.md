# A call on a freed communicator crashed in the shim

**Showed.** In MPICH's tests of errors. Plain MPICH returns `MPI_ERR_COMM`.

**Cause.** The shim did not look at the status of `MPI_Comm_get_attr`, and went on to set itself up on the bad handle.

**Fix.** It passes such a call on, for MPI to refuse.

**Test.** `Communicators.ACallOnAFreedOneGetsMpisOwnError`, on MPICH. Open MPI's handle would be a dangling pointer.

**Cost.** None.

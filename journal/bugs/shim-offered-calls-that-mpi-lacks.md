# The shim offered calls that MPI lacks

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** mpi4py 4.1 looks for `MPI_Request_get_status_all` by a weak symbol. Under Open MPI 5 it found the shim's, and got an error in place of its own older way.

**Cause.** The shim defines newer calls whether or not its `mpi.h` has them, since it may run under a newer MPI.

**Fix.** As it is loaded, it hides each of its symbols that MPI has under neither the standard's name nor an extension's, and clears the weak references that were already bound to them.

**Test.** `test_the_shim_offers_no_call_that_mpi_lacks`, by a weak symbol and by `dlsym`.

**Cost.** A search for each symbol as the shim is loaded, not timed.

# Under Open MPI, a sum beside `MPI_Comm_idup` was wrong

**Found by** an independent tester (a model) of the MPI shim, with MPICH's test `comm_idup_iallreduce`.

**Showed.** After `MPI_Comm_idup`, six nonblocking sums of a double and one of an integer, 1000 + 1001 gave -2147482651 with `MPI_SUCCESS`. One carried sum beside the copy aborted the job.

**Cause.** Open MPI starts the copy's own allreduces on the parent whenever it makes progress, and they match whatever a rank starts there next. The program made no progress between its calls.
But the shim probed MPI in every taken call, and started a carried sum's barrier only when that rank's rounds had ended.

**Fix.** The shim knows which copies are open. Meanwhile it makes no progress where MPI would make none, and leaves no collective for later. [The list of places](../shim-order-in-mpi.md) has three more than the tester found: buffered sends, `MPI_Start` after one, and a persistent sum's `_init`.

**Left.** An `_init` that only some members of the copy make, on another communicator.

**Test.** `OpenCopy.*` in `mpi.*_sums`.

**Cost.** Beside an open copy, a carried sum starts all its rounds at once, and a persistent sum's `_init` waits for the copy. Nothing changes under MPICH.

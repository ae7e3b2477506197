# Under the shim, a communicator that could not be set up rounded its sums in silence

**Showed.** An independent tester of the bindings left one rank without free descriptors during `MPI_Comm_dup` and the first sum. Every sum on that
communicator then succeeded with 1e100 + 1 - 1e100 = 0, even once the descriptors were back.

**Cause.** The pool gave the same answer for an error of `lc_comm_create` as for its limit of 128 communicators, beyond which calls go to MPI for good.

**Fix.** A failed set-up is a state of its own. It is the same on all ranks, because `lc_comm_create` ends alike for all. In it, a floating-point sum raises the
error, blocking or not. Other calls go to MPI, as they did, and the summary says why. Every call that would set a communicator up tries again first.

**Test.** `mpi.*_shortage_on_*` (`tests/mpi/shortage_test.cpp`).

**Cost.** A program that sums during the shortage gets an error, by default fatal, where it got MPI's sum. A nonblocking sum cannot try again, so it
fails until a blocking call has. While the shortage lasts, each call that tries again costs an allreduce and up to two allgathers of MPI's.

**What failed.** Nothing. The constructor does not raise the error, because the program may never sum on that communicator.

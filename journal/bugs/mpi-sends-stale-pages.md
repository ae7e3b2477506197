# MPI's own messages carried stale data over RDMA

**Showed.** Under the shim, messages from or to a block of `MPI_Alloc_mem` held old data once an earlier block at that address had been
freed. Open MPI's `MPI_Sendrecv_replace` allocates such blocks itself.

**Cause.** Freeing punched the pages out of the heap's file. MPI's cache of registrations watches calls on addresses, saw nothing, and let
the card go on with the old pages.

**Fix.** A process that has an MPI keeps freed pages, with the shim or without. Any other gives them back with `madvise(MADV_REMOVE)` on the
buffer's address, for the sake of caches that watch that call.

**Test.** `Memory.AnAddressKeepsItsPagesWhenItIsFreed` and `half_ported.c` in `tests/mpi`, and `rdma.Shim` over Soft-RoCE. No test has a
cache watch the `madvise`.

**Cost.** Such a process holds the most memory that its library buffers have needed at once, as one over libfabric already did.

# MPI's own messages carried stale data over RDMA

**Showed.** Under the shim, messages from or to a block of `MPI_Alloc_mem` held old data once an earlier block at that address had been
freed. Open MPI's `MPI_Sendrecv_replace` allocates such blocks itself.

**Cause.** Freeing punched the pages out of the heap's file. MPI's cache of registrations watches calls on addresses, saw nothing, and let
the card go on with the old pages.

**Fix.** Freed pages are always kept, for the next buffer.

**Test.** `Resources.AFreedBuffersAddressKeepsItsPagesWithoutAnMpi`, `Memory.AnAddressKeepsItsPagesWhenItIsFreed` and `half_ported.c` in `tests/mpi`,
and `rdma.Shim` over Soft-RoCE.

**Cost.** Until its last communicator is freed, a process holds every page that its library buffers have used, as one over libfabric already did.
That is the most that they have needed at once, and more if the gaps between them were too small to use.

**What failed.** Keeping the pages only if `lc_init` could see the symbol `MPI_Init`, and otherwise giving them back with `madvise`. That misses an MPI
that is loaded later, privately or statically, and every other user of a card. Those were safe only if their caches watched that call.

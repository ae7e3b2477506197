# `MPI_Alloc_mem` memory vanished in `MPI_Finalize`, and small blocks took a page each

**Showed.** An attached buffer crashed MPI itself, and so did a callback that freed a block, or a program that read one afterwards. Open MPI
refused to attach a linked list to a dynamic window.

**Cause.** The heap went with the library's last communicator, as `MPI_Finalize` began. And it deals in pages, of which Open MPI attaches
only 64 separate ones.

**Fix.** If blocks are still out, the shim has the heap kept until the process ends, through `lc_keep_buffers` in `extension.h`. Blocks
under 4 KiB are left to MPI.

**Test.** `Ending.AllocatedMemoryOutlastsIt` and `Memory.SmallBlocksShareTheirPages`.

**Cost.** A program that leaves a block unfreed keeps the whole heap until it ends.

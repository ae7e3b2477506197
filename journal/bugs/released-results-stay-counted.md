# Released results still filled the pool

**Showed.** After about 1,020 shared results had been held and released, an ordinary sum failed with "too many shared results are held".

**Cause.** A pool has 1,024 entries, and reused one only for the same size.

**Fix.** A full pool lends a larger free block, or else replaces a smaller one.

**Test.** `Resources.ReleasedResultsMakeRoomForOtherSizes`.

**Cost.** A replaced block's pages stay until the communicator is freed.

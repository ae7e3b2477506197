# A long private input that was freed in flight spoiled the others' sum

**Found by** an independent tester (a model). The manual had made it a rule of use.

**Showed.** A rank started a sum of over 8 MiB and then changed or freed the input, as its destructors do when it exits. The others had `LC_OK` and a wrong sum.

**Cause.** What does not fit the window is staged later, by a thread.

**Fix.** The start takes a checksum of each operation's unread part. That part is later copied, checked and posted from the copy, and a difference fails the communicator. A queued halo is copied.
To copy a whole vector would have been simpler, but needs memory without bound.

**Test.** `VanishingInputs.*` in `runtime.buffer_order_*`.

**Cost,** not timed. For the queued part of a nonblocking call: two checksums, one copy, and 4 MiB.

**Left.** A library buffer is read in place, so writing into one still changes the sum. Nor can an input be checked that an earlier request has yet to write. If the freed memory is unmapped, the rank crashes, and the others get an error.

**Also.** ThreadSanitizer had twice seen an engine read a library input after its call had failed. An engine now begins no sum once the ledger is frozen, and the error waits for one that its own process has begun.
That has no test. To wait for other processes would let a paused one hold up the error. They read through their own mappings, and their sums are never used.

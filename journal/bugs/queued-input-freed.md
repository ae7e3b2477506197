# A long private input that was freed in flight spoiled the others' sum

**Found by** an independent tester (a model). The manual had made it a rule of use.

**Showed.** A rank started a sum of over 8 MiB and then changed or freed the input, as its destructors do when it exits. The others had `LC_OK` and a wrong sum.

**Cause.** What does not fit the window is staged later, by a thread.

**Fix.** The start takes a checksum of each operation's unread part. That part is later copied, checked and posted from the copy, and a difference fails the communicator. A queued halo is copied.
To copy a whole vector would have been simpler, but needs memory without bound.

**Test.** `VanishingInputs.*` in `runtime.buffer_order_*`.

**Cost,** not timed. For the queued part of a nonblocking call: two checksums, one copy, and 4 MiB.

**An input that an earlier request has yet to write** was at first left out. It is now cut into parts, by the last request that writes each. A part gets its checksum at the start if there is none,
and otherwise as that request is delivered, before the program can know of it. If the freed memory is unmapped, the rank crashes, and the others get an error.

**Left.** A library buffer is read in place, so writing into one changes the sum, as it does under MPI. Every release has forbidden that. Each way to notice it fails:

| Way | Why not |
|---|---|
| A checksum at the start and at the wait | The others succeed while this rank computes, so only the culprit would get the error. |
| A checksum that each fold checks | The write can come between the check and the sum, so the fold needs a copy. That is a private buffer, whose step takes 5.5 ms against 2.2 on one node, and which every program can choose. |
| Pages that are read-only meanwhile | An input shares its first and last page with what the program may write, and a sum in place writes the others. |

**Also.** ThreadSanitizer had twice seen an engine read a library input after its call had failed. An engine now begins no sum once the ledger is frozen, and the error waits for one that its own process has begun.
That has no test. To wait for other processes would let a paused one hold up the error. They read through their own mappings, and their sums are never used.

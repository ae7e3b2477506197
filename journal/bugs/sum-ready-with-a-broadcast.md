# A sum was ready with the bytes of a broadcast

**Showed.** Over libfabric, some ranks broadcast by mistake while others summed as many bytes. `lc_wait_local` gave those `LC_READY`, with the broadcast's bytes. Only `lc_wait` failed.

**Cause.** A finished piece was written straight into the peer's result, with no head, on the belief that a piece exists only if all nodes made the same call. A broadcast's pieces need nobody else.

**Fix.** [Such writes are gone](strangers-write-believed.md), so there is no grant of a result for a sender to misuse. Every piece has a sealed head that names its whole call, and the receiver compares that with its own
before it gives the piece a place, as over TCP.

We looked for the same over TCP and shared memory, and found nothing. Pieces, halo blocks, early sums and the agreement's messages are each compared with the call of the node, and that with the call of the rank.
Thirty pairs of different calls, at three sizes, gave no wrong `LC_READY` and no `LC_OK` on one node, over TCP or over `net`.
That sweep had missed the bug itself too. A second one, of 110 pairs, found it in the old code, and finds nothing now on any of the three.

**Test.** `LocalCompletion.ASumIsNeverReadyWithTheBytesOfABroadcast`, on every layout and transport of `tests/runtime`. It failed before over `net`.

**Cost.** None beyond [that of the seals](strangers-write-believed.md).

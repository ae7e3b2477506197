# A withdrawn second copy failed a healthy job

**Found by** a developer (a model), while settling a race that ThreadSanitizer had reported once in `runtime.late_writes_into_slots`: the engine's thread had sent a staged piece over libfabric, and the rank staged a later input there.

**Showed.** With `LATECOMER_SCRIPTS=long` over libfabric, a slow vote beside a stalled link failed the communicator, and blamed a healthy rank: "its node changed a buffer that was still being sent". No answer was wrong.

## Can a piece still be read when the rank writes again?

We had read the race as ordered through the receiver's vote. **That holds only for the copy that the receiver uses.** A rank stages over a piece once its operation has committed, and asks the transport nothing.

| Copy | When it is read | What becomes of it |
|---|---|---|
| The one that fills a row | Before the receiver verifies it, and so before that node acknowledges, and before any commit | It is ordered, through other processes, which the sanitizer cannot see. |
| The poster's second, as a frame, after 50 ms without a commit; or the write that this has overtaken; or an addend for a node that has stepped out | **At any time,** also during the next staging | Its node has acknowledged. So each row of a message is done, closed or void, and `Player::admit` gives it no place. A copy that was put aside while another had the row is dropped likewise. |
| Either, over TCP after a fall-back | At any time | The same. If the sender finds that the body has changed, it *withdraws* it and sends only the head. |

A claimed row holds up its node's report, so a copy that is being written to a row's place has been read before any commit. A stale one is dropped whatever its digest says, which matters, since a body in several stretches is hashed as it is sent.

So the race is real, and spoils no answer. Waiting for the transport would tie every call to the slowest link, which the second copy is there to avoid.
[`allowing_stale_reads`](../../src/net/stale_reads.hpp) now hides the provider's reads from the sanitizer, as a card's are, and those that check a body before it is sent again.
**We could not check that annotation.** Without it, four more runs of the test reported nothing, nor did three of a job with ever new sizes and late ranks. So both tests of this page stay out of ThreadSanitizer.
The copy of a body of up to 4 KiB and the hashes of stretches are not hidden.

## The failure

**Cause.** A receiver took a withdrawal for harmless only once it had committed. But the sender may commit first, and be well into its next call while the receiver still waits for a vote.

**Fix.** It is harmless once the receiver has acknowledged, as every node has before any commit. The engine had the same rule, and has the same fix. We did not try to make it fail there.

**Test.** `runtime.second_copies` holds up all frames, and delays a witness's votes so that one node commits long before the others. It failed 7 runs of 10 before the fix, and none of 20 after.

**What remains.** A stale copy that was granted a place before the commit can fail its digest. The link then takes it for damage, and stays on TCP. That is by reading, and costs only time.

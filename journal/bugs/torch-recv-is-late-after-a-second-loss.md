# `recv` failed late if its partner froze just after another rank

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** The error came 2.15 to 2.63 s after the partner froze, if another rank had frozen 0.4 to 0.8 s earlier.

**Cause.** The first verdict omits the partner, and the survivors' new communicator counts its silence afresh.

**Fix.** A long wait asks its partner for [an echo](torch-irecv-is-stale-after-a-barrier.md) ten times a second. From the first failure until all survivors have passed a barrier, 1.45 s without one is a loss.
At other times it counts for nothing, since an echo can be stuck behind a long message. Nor does it if `LATECOMER_TIMEOUT` is set.

To ask once, at the verdict, would need no thread. But only 0.45 s would be left for the answer, and a healthy rank may stall for 1.3 s.

**What failed.** We took that time for too short to matter to a long message. A tester of the fix showed that it lasts while any survivor keeps the GIL, and a send of 5 s between two healthy ranks then failed.
So silence counts only while at most 64 KiB of this rank's own messages can be ahead of the question.

**Left.** With more under way, the error is as late as before.

**Tests.** `test_one_that_freezes_before_the_first_verdict_ends_a_receive_within_2_s` and `test_a_long_one_is_not_taken_for_its_receivers_silence_while_survivors_gather`.

**Cost.** Ten short exchanges a second for a rank that waits for a message.

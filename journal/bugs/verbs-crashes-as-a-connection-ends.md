# Over verbs, a rank crashed or hung as a connection ended

**Showed.** A rank that was paused in a poll, while its peer left or was killed, died of SIGSEGV on resuming. A closing rank could too. And a paused rank hung
if its peer had left in the middle of sending packets of over 1 KiB.

**Cause.** Two faults in `rxm_close_conn` of libfabric 1.17. It frees a connection, then reads its last completions, and for each packet posts a new receive on it.
And it never gets to the end of its list of half-received packets, because it unlinks the wrong member. Any packet longer than rxm's buffer went in segments, and could be on that list.

**Fix.** Neither path is taken any more. All peers share one receive queue, which outlives their connections. Its buffers hold our longest packet, so there are no segments.
With such a queue, verbs takes a write that has data for a packet. So the data follows the write in a packet of its own, at once, since a connection of verbs keeps them in order.
Closing no longer needs [its 0.2 s](../closing-verbs.md).
A second reading found the same crash over `net;ofi_rxm`, and over `tcp;ofi_rxm` with `FI_OFI_RXM_USE_SRX=0`. So every provider under rxm now has the shared queue.

**Test.** `test_a_rank_that_resumes_after_its_peer_has_left_gets_the_error` and `test_a_rank_that_is_paused_while_its_peer_is_killed_gets_the_error` in `tests/rdma`, and
`Push.ResumesAfterItsPeerHasLeftInTheMiddleOfAPacket`. Each failed over Soft-RoCE before. `Push.ClosesSafelyJustAfterItsPeer` passes without the lingering.
`Provider.ClosesWithPacketsUnread` crashed over those two before.

**Cost.** Each write is two operations of the card, and only the EPYC's cost table charges the second. We have only an emulated card, so that was not timed. A process locks 19 MiB
in place of 5, but nothing for each peer, which was 45 KiB. A card without shared receive queues cannot be used. rxm's credits are gone, so a sender to a receiver with 896
unread packets is held back by the card's retries. The wire format has changed.

**What failed.** Keeping the receives that dropped strangers' packets. With the larger buffers, a stranger's long packet crashed rxm in one of them. So the provider now keeps
all that a stranger sends, as it already did if that had a tag: 8,000 packets locked 67 MiB.

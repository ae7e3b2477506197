# The job's own bytes kept a queue full, and a healthy node was evicted

**Showed.** An outside check narrowed a node's incoming link to 2 Mbit/s, behind a queue of 1 s that passes 64 KiB at a time. No heartbeat arrived for up to 1.8 s.
`link_full_of_own_packets` failed now and then in the same way, at 5 Mbit/s.

**Cause.** When a packet leaves the queue, its acknowledgement has the sender's kernel send the next, within microseconds and of the same size. So a full queue stays full, and drops every heartbeat.
The rate limit (`SendThrottle`) began only at the fourth such packet, because it waited for TCP's smoothed round trip to rise, and the kernel then sent one more.

**Fix.** The limit goes by the age of what is in flight, and so begins at the second answer. Where answers are so rare that the connection counts as silent, it is closed at once, if its path was quick and
it has 32 KiB in flight. That is the only way that we found to take back what the kernel holds. It was being replaced anyway. Detection and the verdict are unchanged.

| Jobs that lost a healthy node | Before | Closing alone | Both |
|---|--:|--:|--:|
| Six nodes, 2 Mbit/s | 4 of 30 | 0 of 30 | 0 of 30 |
| Six nodes, 1 Mbit/s | 10 of 18 | 0 of 24 | 0 of 24 |
| `link_full_of_own_packets`, five at once on four cores, seeds from 92000 | 3 of 35 | 1 of 35 | 0 of 100 |

**Test.** `Cut.OfALargeWindowLeavesTheKernelNothingToSend`, `Cut.OfASmallWindowIsOutlastedWithoutANewConnection` and `SendThrottle.BeginsAtTheSecondAnswerFromALinkThatPassesLargePackets`.

**Cost.** What such a connection had in flight is sent again, and it cannot recover by itself: a dial must get through. A sudden delay of 0.3 s one way left time for 0 to 1 steps of 1 MiB in its first 4 s, against 1 to 2 before (six jobs each).
We saw no loss of speed after a cut of 0.4 s, among 20% loss, or behind other people's queue of 1 s. Nothing changes on a healthy path.

**What failed.** An independent tester found that the closing evicted a node whose TCP alone became 0.2 s slower, in 14 jobs of 16: no dial was waited for long enough to replace the connection. It now waits for one more
check, and is spared if a ping has been answered meanwhile (`faults.a_queue_for_tcp_alone_evicts_nobody*`). Then none of 12 such jobs failed, but one of at least 60 at 2 Mbit/s did again. The table is from before this change.

The tester also blocked new connections, and then a cut of 0.2 s evicted a node, which it did not before the fix. Closing only after 0.43 s of silence mended that, but 4 of 29 jobs at 2 Mbit/s failed, as many as without the fix.
So the connection is [no longer closed, but deafened](brief-cut-behind-a-firewall.md), which can be undone.

## Still open: a queue of 2 s that fills at once
In `faults.a_queue_of_the_jobs_own_bytes_evicts_nobody` a node's way out falls to 2 Mbit/s. It sends up to 3.6 MB in the first 0.1 s, of which the queue takes 500 KB, at times nearly all for one peer. The other peers then get nothing for 2 s.
Every byte that arrives meanwhile left before the first missing heartbeat. So a stamp in the frames would show nothing, and a node that stopped just after its burst looks the same. Twelve jobs of 12 fail.

| Attempt | Jobs that survive | Why it was dropped |
|---|---|---|
| Bound what is in flight, by a send buffer of 128 KiB for each connection | 0 of 3 | |
| The same with 64 KiB | 3 of 3, but 1 of 3 at 0.5 Mbit/s | It only moves the threshold, and holds a connection to 64 KiB a round trip. A bound from the measured rate would be that of the fast link. |
| A node vouches, to all ranks, for a peer whose packets arrive and acknowledge nothing new. A node with slow acknowledgements waits for everybody. | 12 of 12, but 2 of 6 with the closing above | A stopped node was reported after 5.9 s once, and twice not within 8 s. Its queue allows 4 s. |
| The same, but it vouches only until the round trip has risen, and nobody else waits | 1 of 12, and 2 of 6 with the closing | A stopped node was reported within 2 s, but in 3 of 12 jobs the first error had no verdict. |

These were prototypes, and do not show that no fix is possible. Vouching would have to last exactly as long as the queue, move the `Deadline`, and keep open the connections that the fix above closes.

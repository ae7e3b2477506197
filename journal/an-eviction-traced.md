# An eviction by a queue of 1 s, packet by packet

**The problem.** Four nodes of 1, 2, 1 and 4 ranks sum 4 MiB, and the link into node 1 falls to 2 Mbit/s behind a queue of 250 kB, which is 1 s. The guarantees allow that, yet about one job in a hundred ends.
Timers have been tuned often, so this time every packet was recorded where it entered and left the queue.

One of 143 jobs failed, on crowded cores: "rank 1 heard nothing for 650 ms". The link narrows at about 0.1 s.

| s | In the queue |
|--:|---|
| 0.1 to 1.0 | Vectors fill it, and leave as packets of 65 kB, one every 0.27 s. About 450 datagrams a second pile up behind them. 47 are dropped. |
| 1.0 to 1.27 | The datagrams drain. The last from each node has waited for under 0.03 s, so the path looks healthy again. |
| 1.266 | **Node 3 sends five packets of 62 to 65 kB within a millisecond.** The queue is 0.9 s long again. |
| 1.34, 1.62, 1.89 | One packet of a vector leaves it at each of these times, and nothing else. |
| 1.92 | Rank 1 suspects rank 0. |
| 2.18 | The next datagrams arrive. |

So it takes **two queues in a row,** and the second is ours: TCP's windows were still those of the fast link. In a job that survived, the senders came back with at most 91 kB in a tenth of a second.

**Why 0.9 s was too long** is inferred from the code, since the rank's state was not recorded. Its heartbeats had 1.2 s. But its data to rank 0 had been stalled since the first queue, and `check_stalled` then takes a new
silence for a second fault, and gives it 650 ms. Only the `IngressMonitor` could have excused that. It needs bytes that arrive 450 ms after the last heartbeat was sent: the packet at 1.62 was too early, and the one at 1.89 was not seen in time.

## A model of that link

One job in a hundred is too rare to compare fixes by, and a later series of 300 on the unchanged code had no eviction at all. So `tests/recovery/narrow_link_test.cpp` puts real supervisors behind a queue of bytes
with the traced numbers. Seeded bursts of long packets fill it, and data stalls on any path through it. That evicted a node in 9% of jobs, and printed the rule that did it: `check_stalled` in 566 of 568.
So the inference was right, but half of the story. In 91 it was a *sender* that raised the alarm, because the narrowed node had not yet begun to answer probes unasked.

| Modelled: evictions in 6,000 jobs of 2, 4 and 9 nodes | |
|---|--:|
| Before | 568 |
| A. An answer that has come through a queue takes the stall's clock away | 213 |
| B. Bytes show a queue 250 ms after the last heartbeat's sending, and not 450 | 395 |
| C. That is remembered for 400 ms, and not 250 | 222 |
| **B and C** (kept) | **0** |
| B and C, with a queue of 1.2 s | 0 |
| Before, and B and C, at 1 Mbit/s | 969, 480 |

A was our plan, and would have been one more special case. It misses a stall that begins while the queue is empty. The fault was simpler: **the monitor assumed that bytes arrive all the time, and here they arrive every 0.26 s.**
Its first evidence could take 450 + 260 ms, when an alarm may come after 650. And it forgot the queue 10 ms before each next packet. The two times now add up to the shortest silence. With 300 ms for B, 2 jobs still failed.
At 1 Mbit/s such a packet takes 0.52 s, and no choice of the two is enough. A real wire passes short packets, so that takes a shaper in software.

## Real jobs

| The same four nodes, on four cores of a machine with a load of 40 to 350 | Before | B and C |
|---|--:|--:|
| A queue of 1 s | 0 of 300; earlier 1 of 208 and 1 of 143 | **1 of 2,100** |
| A queue of 1.18 s | 1 of 200, after 763 ms | 1 of 300 |

**The goal of none in 2,000 is missed.** Both evictions that are left are of another kind: the node heard nothing for 1,700 ms, which is all that the deadline allows. So either the queue had no room for a datagram for
0.5 to 0.7 s, or the senders had no core for as long, as happened in other tests at that load. Neither job was traced. If it is the former, the remedy is at the sender: each acknowledgement lets TCP fill the room
that has just come free, and only a connection with 32 KiB in flight is made deaf to them. Nothing yet keeps the second burst out either.

## A queue of 2 s of our own bytes

This one evicts every time (`queue_of_the_jobs_own_bytes`). Four nodes of two sum 4 MiB, and the link *out of* one falls to 2 Mbit/s, with room for 500 kB. We recorded what node 0 got from it in four jobs, two of them with a timeout of 20 s so that they lived.

In all four, no datagram came from the instant of the narrowing until 2.02 to 2.10 s later, and that was the longest gap. TCP's windows were those of the fast link, so the queue was full before the next heartbeat was sent.
Meanwhile 171 to 199 kB of vectors reached node 0, with gaps of up to 0.6 s. The alarm came after 1.27 and 1.34 s.

| Remedy | Why not |
|---|---|
| Throttle sooner | The bytes are in the queue before any acknowledgement can tell of it. |
| Count arriving data as a sign of life | A node that is cut off just after filling the queue gives its peers the same packets for 2 s. They would have their errors too late. |
| Never have over 1.2 s of the slowest possible link in flight | That is 300 kB a node here, on every healthy network too. |
| Let heartbeats overtake | This queue knows no priorities. |

So with a timeout of 2 s, one of two promises must give, and nothing was changed. With 20 s both jobs went on.

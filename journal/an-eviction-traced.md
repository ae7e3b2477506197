# An eviction by a queue of 1 s, packet by packet

**The problem.** Four nodes of 1, 2, 1 and 4 ranks sum 4 MiB, and the link into node 1 falls to 2 Mbit/s behind a queue of 250 kB, which is 1 s. The guarantees allow that, yet about one job in a hundred ends.
Timers have been tuned often, so this time every packet was recorded where it entered and left the queue. **Nothing has been changed yet.**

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

**What to try.**
- Keep the second burst out: after a stall, a node should not let all its connections to one peer send a whole window at once.
- Start a stall's time afresh while this node is behind a queue. That may delay the error for a loss behind one.

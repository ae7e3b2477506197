# At 400 ms one way, errors were late, and a verdict left out the lost rank

**Found by** [an independent check](../independent-check-11.md), in the fault simulation. Of 600 new jobs, 13 had an error up to 0.13 s late, and 2 a verdict without the lost rank.
The checker used to stop at a missing verdict, which nearly all of these jobs have. It now reports that last.

## The late error

**Cause.** Gossip says how old the trouble is, and its time on the way is added only to a node's first news: added to all, the estimate's error would grow with each exchange.
But the first to speak may have noticed the loss 0.25 s after it happened, or may be this node itself. The better ages that follow were then counted 0.3 s too young.

**Fix.** For one lag after its own alarm, a node adds the lag to all gossip, less the 0.1 s that the deadline has to spare. It keeps that estimate to itself, so nothing adds up. Below a lag of 0.1 s nothing changes.

| Simulated | Late at 400 ms, of 600 | Jobs that lack a verdict somewhere, of 400, behind unequal queues of 300 ms |
|---|--:|--:|
| Before | 13 | 16 |
| Half the lag for all gossip, passed on | 0, by 6 ms | Not run. By arithmetic, a queue that has drained makes the age run away. |
| The whole lag, not passed on | 0 | 27 (with the first change below) |
| That, less 0.1 s. **Chosen.** | 0, by 27 ms | 18 |

At 500 ms, 11 late jobs of 200 became none.

**Test.** `recovery.SlowNetwork.test_errors_are_on_time_at_400_ms_one_way` has lost its mark.

**Cost.** The two more missing verdicts above: a queue on the way out looks half like one on the way in, and such a node gives up too soon.

**Still open.** Behind unequal queues of 700 ms that were there from the start, that confusion leaves 50 jobs of 400 late, and not 67. With and without the fix, 8 of those 400 evict a healthy node. In the two that we traced, a peer had only the 0.75 s that it gets until its round trip is known. Both have marked tests.

## The lost rank that is left out: tried in vain

**Cause.** A heartbeat that says "all is well" answers the roll call for its node, which may be behind a queue. A dead node's last one can arrive after the 0.35 s that we wait for that.

| Tried | Outcome |
|---|---|
| Count only a heartbeat that was sent 0.15 s after the trouble began | 2 of 600 became none. But in a real job with a steady queue of 1.5 s out of one node, a kill elsewhere got that healthy node blamed, in 3 runs of 3. |
| That, but only until the trouble is 0.75 s old | None of 600, and nobody was blamed in that job. But its error took 0.73 s and not 0.41, and the roll call closed 0.2 s later. So two lost heartbeats would evict the node, where it now takes five. Behind unequal queues of 700 ms, 5 of 400 were left, from 19. |

Neither was kept: to evict a healthy node is worse than to need a second shrink. Behind a queue that is longer than the roll call, a dead node and a healthy one send the same until it closes.

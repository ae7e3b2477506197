# The gossip of hundreds of nodes overloaded the cores that they shared

**Found by** an independent tester (a model) of the promises. Among 200 nodes on 8 or 16 busy cores, one fell silent. In 10 jobs of 18, errors were late or had no verdict, and up to 102 healthy ranks were refused the shrink.

**Cause.** We counted the datagrams by kind, and the watchdogs' time. Among 250 nodes, each sent about 150 of gossip and 16 final states, at 28 us of a core apiece. The 1.3 core-seconds must fit into 0.5 s.

- Each change went to all 15 links at once, or 41 from a seat. So did each promise and acceptance, which only the 27 seats need.
- All links had the state again every 30 to 50 ms. That alone is 500 datagrams a second from each node, which fills four cores.
- The roll call ended after a fixed time, though answers were still pouring in. Those that had not arrived were blamed.

**Fix.** A node tells four links of a change at once, and two of an old state, and reads in between. The ballot is news only between seats.
The roll stays open until no answer has come for 0.1 s, or for 0.75 s once errors have been returned.

At first any late answer kept it open, and the simulation's seed 22421800 then lost its verdict in 51 interleavings of 2,000. After one such lull, a straggler no longer does.

A node now sends about 50 datagrams of gossip. These jobs had 250 nodes, and ran in turn beside a whole CI. "Busy" is four spinning processes a core, and watchdogs of ordinary priority.

| Jobs with a late error, no verdict, or a healthy rank lost | before | after |
|---|--:|--:|
| 8 cores | 0 of 6 | 0 of 6 |
| 8 busy cores | 0 of 8 | 0 of 8 |
| 4 busy cores, of which the job needs 2 to 3 without a fault | 6 of 6 | **2 of 6** |

**Still open.** In those two, errors took up to 5.6 s, against 4.0 s at worst before, and six healthy ranks were refused the shrink. Exactly 27 ranks were late, so we infer that the seats are swamped:
every node that lacks a majority, or nears its deadline, appeals to them directly. Under [a backlog](gossip-fills-a-shared-queue.md), a node now appeals to one seat at a time.
With that, 1 of 50 jobs of 250 nodes on 8 cores went wrong, beside a whole CI and simulations on those cores: 11 errors were late, the last after 3.05 s, 75 had no verdict, and 4 healthy ranks were refused. That job was not traced.
`faults.the_recovery_of_200_nodes_does_not_overload_their_cores` is still expected to fail.

**Tests.** `recovery.ManyNodes.*` and `recovery.RollClosing.NobodyIsBlamedWhileAnswersKeepComing`.

**Cost.** A lost datagram is repeated later in a job of over five nodes, though other links bring the same news. With two neighbours lost at 120 ms one way, 10 runs of 1,500 failed the simulation's checks, against 2 before. None of 300 did at 100 ms, and 90 ms are promised.

## That cost is taken back

We undid each part of the fix by itself. Of 1,500 seeds, 14 failed with all of it, 14 with the old repeats, 15 with the ballot as news for all, and 6 with a change going to all links at once.
Telling four at a time adds up to 13 ms to each of a seat's hops, and at 120 ms there is no slack. So where heartbeats take 50 ms or more, a change goes to all links at once again, unless there is [a backlog](gossip-fills-a-shared-queue.md).

| `fault_sim --queued 120 --pair --like SEED --seeds 60`, failures | seed 71 | seed 422 |
|---|--:|--:|
| 0bf2be43 | 16 | 4 |
| four at a time | 40 | 21 |
| all at once on a slow network | 17 | 5 |

**Test.** `recovery.ManyNodes.TellAllLinksAtOnceOnASlowNetwork`.

# A watch that began behind a standing queue evicted a healthy node

**Found by** an independent tester (a model) of the promises. A job ran through a steady queue on one node's link. A split then evicted a rank from 0.7 s of queue. So did a pause of 0.3 s of another node's watchers, from 0.6 s.

**Cause.** Heartbeats that flow outlast any queue. But whoever begins to watch a peer needs a round trip for the first answer, and three watches gave it less: a new partner's, a deputy's, and that of stalled data.

**Fix.** None of them waits longer by itself. Each relies on a watch that is already running.

- Until a round trip to a new partner has ended, a larger communicator that has both stands in, as long as it is healthy. A loss fails that one, and the new one 25 ms later.
- A deputy stops once the node's first rank has heard all its partners again.
- Heartbeats tell the job of any round trip of 1.2 s or more. For 4 s, unanswered probes of a stall then raise no alarm, as was already so on a node that saw a queue on its way in.

**A wrong guess.** At first any heartbeat from the new partner ended the standing in. Among 12 nodes, a stray one that had been in the queue did that, and 0.65 s of silence followed.

**Tests.** `recovery.StandingQueue.*`.

**Cost.** Two bytes in a heartbeat. While some round trip takes over 1.2 s, the cut of a single link that data cannot go round is left to the transport's 20 s. The loss of a rank or a node is not delayed.

## Those 20 s are gone

The heartbeats now tell how long that round trip is, and a stall gets only twice that much more. A stall towards a heartbeat partner whose round trip was short gets nothing more: a growing queue would have shown in its heartbeats.
So beside a queue of 2 s such a cut is an error within 1.9 s between partners, and within 5.9 s otherwise (*simulated*). In `faults.a_cut_beside_a_long_queue_is_reported_in_time`, beside 1.3 s, it takes 4.2 s and not 20.1, so that test is marked. It costs two more bytes in a heartbeat.

The rest cannot go. Take a path that has been idle, a known queue of 2 s, and two runs: in one the path crosses that queue, and in the other it is cut. Until a round trip has passed, all processes get the same packets in both.
A quick answer through a relay would tell them apart only where the network is a tree, and would evict a healthy node elsewhere. Heartbeats on every path would, but those are a million paths among 1,000 nodes.

**Tests.** `recovery.StandingQueue.ADeadLinkThatWasKnownToBeQuickIsReportedInTime`, `.AnyOtherIsReportedLaterByTwoRoundTrips`, and `.DataThatStallsInItAsItGrowsEvictsNobody` for the other side.

**What failed.** At first a stall got one round trip more, and that job's error took 2.85 s. An independent tester (a model) of the fix evicted a node in 3 jobs of 3, with a queue of 3.3 s at each end of a path: partners measure only one of the two (`.DataThatStallsBetweenTwoOfThemEvictsNobody`).
A path through three or more such queues, no two of which any partners cross, can still evict.

**Still open.** The tester also showed that two queues of 1 s evict, as they did before: neither is long enough to be told of. Telling of them from 0.6 s on would make cuts late beside one such queue, for the reason above. It was not tried on this case.
`faults.two_queues_of_a_second_on_one_path_evict_nobody` is expected to fail.

## Two queues of 1 s, tried

With queues told of from 0.6 s on, that job survived 3 runs of 3, where it had failed all 3. But a cut beside one queue of 1 s was then an error after 3.55 s and not 1.55, in 3 runs each. It was not kept.

A finer rule could spare that cut, but cannot keep both promises where there are two queues. Let node A begin to send to B on a path that has been idle, with 1 s of queue out of each. In one run the path is sound, and in the other it drops all from B to A.
B sees the same in both, and so does A until the first answer is due, after 2 s. So an error within 2 s in the second run is also one in the first. Only heartbeats on every path would show the cut sooner.

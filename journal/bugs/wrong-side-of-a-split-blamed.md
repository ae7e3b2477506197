# The wrong side of a split was blamed

**Showed.** An independent tester of [the rule for racks](witness-blamed-for-a-rack.md) cut the TCP of a minority. With nodes 2, 4, ... 12 of 18, the healthy
nodes 0, 14 and 16 were evicted. With 13 of 28, or half of 16, the whole job ended.

**Cause.** Each node judged its side by eight samples at a fixed stride. Those need not resemble the job, so a healthy node could miss most of its own.

**Fix.** All nodes survey the same nodes: the committee's seats. One that misses a majority of them is *beset*, by the quorum's own count, so of any two sides exactly
one is. Once some node is beset, a broken link counts against its reporter if that is beset, and against the far end if its reporter reaches a majority.
Each link thus carries its own answer, whichever 32 are kept. Without a split, the least cover decides as before. Paxos is indifferent to the value, so the models are unchanged.

**Test.** `Blame.OfAnySplitOnlyTheSideWithoutAMajorityGoes` plays 3,000 random splits of 2 to 200 nodes, in which only some nodes have anything to send.
`faults.half_of_a_large_job_goes_on_without_the_half_that_has_lost_tcp` is no longer marked.

**Cost.** Above nine nodes, a long stall opens up to 27 connections at each end instead of eight. In a large job they all meet at the seats, as data does at the witnesses.
A link grows by a byte in a recovery datagram. Each dead link is pinged and redialled, which took the engines about a sixth more processor time with 7 of 20 nodes cut.
That tells where many nodes share a core: with 12 of 32 cut, on four cores of a busy host, the verdict missed its deadline in four runs of five, and in one of five before.

**What failed.** Advancing only the outages that are due won back about that sixth, but a verdict was still missed with eight nodes to a core. It was left out.

**Limits.** Only a process's largest communicator is surveyed. A smaller one has whichever of those links end at its own ranks, and otherwise the least cover.
Above 27 nodes, the side with most of the seats stays, as after a full cut, even if it has fewer nodes. A link within the larger side that stalls too counts as missed.

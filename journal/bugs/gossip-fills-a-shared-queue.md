# The recovery's gossip filled a queue, and the verdict waited behind it

**Found by** us. Beside a whole CI, `faults.a_shrink_that_leaves_two_narrow_gaps_blames_nobody` had no verdict on its first loss in [8 runs of 22](two-narrow-gaps.md).

**Cause.** We logged each rank's steps, and counted the packets by kind in the one process that carries them. On shared cores that passes 7,000 to 25,000 a second.

- The 54 survivors sent 20,000 datagrams of gossip a second, whatever became of them. Half were still waiting at the deadline, and each of the ballot's hops took 0.5 s.
- Ten dead nodes fill the list of broken links, at 11 bytes each. That made the state a long datagram, and the `Courier` follows those with a receipt. Receipts were up to half of all packets.
- The verdict was then told again after 20, 60 and 140 ms, before the first answer could be back. The shrink began behind that.

**Fix.** Gossip already carries the age of the trouble, which serves as a clock. So a node knows how much later than usual all gossip arrives: its `Backlog`.
After each datagram it rests for half of that, so that about two of its datagrams wait at a time. The rest is at most a third of a millisecond for each node of the job, and 30 ms.
Under a backlog it appeals to one seat at a time, and repeats a verdict later. A broken link takes 4 bytes up to 256 nodes, and 6 up to 65,536.

**Tests.** `recovery.ManyNodes.ThatShareASlowSwitchHaveTheVerdictInTime` and `.ReportManyBrokenLinksInShortDatagrams`. The test that found it is unchanged.

**Cost.** If others' traffic delays all of a node's gossip, and began only after the alarm, the node slows down to no purpose. That was not measured.

**What is left.** Beside 11 spinning processes on four cores, on a machine that was overloaded besides, the healthy job alone fills the carrier. Then 7 runs of 30 of a prototype still failed, with one, two or four datagrams waiting alike.
Once a hop takes 0.15 s, every partner counts as overdue and is probed, and TCP is dialed again. That traffic keeps the queue full without any gossip.
We left both alone: they are what gets a job through [a queue that drops packets](own-bytes-keep-a-queue-full.md).

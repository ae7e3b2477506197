# A watchdog that waited for its mutex was silent in a shrink

**Found by** CI: `faults.a_shrink_that_leaves_two_narrow_gaps_blames_nobody` failed once there, and in 1 run of 50 by itself. The shrunken job blamed its healthy rank 8, of which rank 9 had heard nothing for 1,268 ms.

**It did not come again by itself,** in 140 runs on four cores. In 40 of those, a build logged every long silence, and none came near its limit. So the cause below was forced, and we cannot prove that it was CI's.

**Cause.** A watchdog that [waits for its mutex](watchdog-asleep-on-a-lock.md) spoke only to the peers of its last round. Between a verdict and the shrink it has none.
And the shrink woke it while holding that mutex, so the watchdog, which has the higher priority, took the holder's core just then. When a patched rank 8 slept there for 1.6 s, 3 runs of 3 blamed it, two of them in CI's words.

**Fix.** While it waits, the watchdog reads its socket, and keeps the datagrams for later. Whoever has sent a heartbeat gets a proxy heartbeat, and indirect probes are passed on. It is also woken only after the mutex is released. With the same patch, 3 runs of 3 passed.

**A second way to fail.** Beside eight compilers on the same cores, the first loss had no verdict in 10 runs of 12. One process of ordinary priority carries all the test's packets, and [the gossip](gossip-overloads-shared-cores.md) swamped it.
Round trips of 0.14 s in that recovery also left the shrunken job only 0.78 s of patience.
Less gossip did not cure this: beside the parallel part of a whole CI, 8 runs of 22 still had no verdict. [The gossip now backs off](gossip-fills-a-shared-queue.md). CI plays this test alone.

**Test.** `Watchdog.NorIfItsProcessWatchesNobodyAsOthersBeginToWatchIt`. The test that found it is unchanged.

**Cost.** None, until a watchdog has waited for 50 ms.

## The first symptom is back, and is not traced

With that gossip, 100 runs beside a whole CI all had their first verdict. But the 32nd and the 85th blamed the healthy rank 8, after rank 9 had heard nothing for 1,311 and 1,339 ms. The first of them blamed five more.
Those are CI's words again, so the mutex was not the cause, or not the only one. It was rank 9 that complained all three times, and rank 8 is the first after the second gap. So we do not take it for a random stall.
The next step is to log what node 18 sends and what node 19 receives, and the length of node 18's queue into the carrier.

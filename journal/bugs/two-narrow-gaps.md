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

## The first symptom came back: the blamed rank was dead

With that gossip, 2 runs of 114 beside a whole CI again blamed rank 8, after rank 9 had heard nothing for 1.3 s. So the mutex was not CI's cause.

**Trace.** A build logged every datagram of every watchdog. One of its 36 runs under load failed in those words. Its shrunken job had 61 ranks and not 54, and seven of the ten victims had gossiped for 40 ms after the other three were dead.

**Cause: the harness.** `Job.kill` sent ten signals in a loop. The first death wakes all nodes, on four cores, and so the loop can lose its core. The victims that were left answered the roll call, rightly stayed in the job, and were killed then.
The shrunken job rightly blamed them. If only the last one is late, node 17 is rank 8 and node 18 is rank 9. We had read these numbers as nodes 18 and 19, as if all ten were gone, and so looked for a silent healthy node in three attempts.
With a sleep of 0.1 s before the last kill, 2 runs of 3 failed in CI's very words. In the third the loop had lost its core earlier as well.

**Fix.** `Job.kill` puts several victims into one process group, and kills that. No other test kills more than one rank at a time. The test's limits, workload and assertions are unchanged.

It then passed 200 runs in a row, on four cores with two spinners, on a machine whose load was about 50.

**Cost.** None: the library is unchanged.

**Still open.** On cores that are far more loaded, the first loss can still [lack a verdict](gossip-fills-a-shared-queue.md): 2 runs of 8 beside 11 spinners.

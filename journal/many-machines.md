# Measuring on many machines

**Decision.** Every machine works out the same list of runs, with a roll call before each, so no machine commands another. 272 machines could be had, and 1,000 could not.

The machines that we can borrow run one command at a time, all at once but up to 30 s apart, and may not have a remote shell or any agent
that takes commands. A minute on 1,000 of them is dear, so nothing may wait for a person, and a peer that hangs must cost little.

**Every machine works out the same list of runs.** The rendezvous alone would keep them in step, but a late machine would then eat into a run's time
limit, and nothing would carry each machine's memory and sockets to machine 0. So a roll call precedes each run.

**The search has no feedback.** On one machine `compare.py` moves to a better setting as soon as it finds one. Here that would have machine 0 telling the
others what to run. So a pass tries every neighbour of one point and prints the best of each axis; two passes, algorithms first, come to about as many runs.

**Sockets are counted from `/proc/net/sockstat`.** `/proc/net/tcp` would name the peers, but walks the kernel's whole table, and with 1,000 one-core machines
sampling, some sampler would disturb every step. Neither cost was measured.

**Machines deal their own faults, by the clock.** A partition from outside takes up to half a minute to reach 1,000 machines, which is no way to test a
promise of 2 s. Rehearsed on 12 namespaces, a split that spread over 3.6 s gave four shrinks in a row, and a last error 4.9 s after its start with no promise
broken. The same split by routes, on 16, was in effect within 16 ms and the last error came after 1.57 s. The machines have no packet filter, and a `blackhole` route would tell the
sender at once, so the routes lead to a tun device that nobody reads. Removing it takes about 0.15 s, which is why the brief cut is planned so short.

**The checker's `identity` is too kind to a sequence of faults**: a cut has ranks at both ends, so one anywhere in the log excuses any blame. `check_machines.py`
adds `blame`, which counts only the faults behind that error. It also counts times from the fault, not from the failed call: when a roll call lets the stalled collective
succeed, the next one fails at once, and a pause of a witness showed as 0.0 s where the program had waited 1.04.

**We trusted the clocks, and the first real run broke `entry`** ([record](../benchmarks/results/machines/faults-with-uncorrected-clocks.jsonl)): ranks seemed to succeed up to 58 ms before
the last had started, where 50 were allowed. By when their votes returned, two of the 32 machines were 98 ms apart, and one constant offset for each machine
satisfies every recorded call with no allowance at all. But that evidence comes from the library under test. So the machines now measure their clocks themselves (`clocks.py`), and
the allowance is what the measurement leaves open: 2 ms in a rehearsal with clocks 280 ms apart.

The run that then passed had its faults 12 s apart rather than 15, to save time, so it was not an exact repeat. A later one at the plan's own timing (b96fa0b) passed too.

**The soak found memory that was never given back.** In 30 minutes on 32 machines (d9129cb) the fullest machine's ranks went from 171 to 237 MB, mostly in jumps that came at the same moment on
many machines. The engine's arena keeps free blocks for each size, and the selector tries other piece sizes and rows whenever the network's speed drifts, so every plan ever tried kept its
pages. The test of a million steps had one small vector, and so one plan. Now blocks that lie unused for 10 to 20 s are given back. Side by side for seven minutes on 16 namespaces of two ranks, the mean
machine's shared memory rose steadily from 65 to 124 MiB before, and moved between 45 and 87 after, with no trend; private memory was 9 to 13 in both. The two made 5,081 and 4,951 calls on the same
three cores. On the 32 machines again (2b30f06), the mean over each three minutes was 130, 116, 122, 121, 117, 120, 130, 119, 131 and 139 MiB, and the least rose from 105 to 111; we have
not shown that the last rise would end. Under libfabric nothing is given back, since a card may go on using a page that it has registered.

**Rehearsal.** 8,000 ranks under 1,000 launchers played `latecomer bench` with a 64 KiB vector on three cores of a shared machine: ready after 113 s, which is 0.34 core-seconds
for each launcher and its ranks, and 0.9 for the whole run with its checking. A history of nine ranks packs into 2.6 KB for each communicator.

## What 32 and 256 machines broke

None of these gave a wrong result. Each failed run is kept in [the records](../benchmarks/results/machines/faults.jsonl).

**A path that stalled for over 1.45 s** ended a benchmark on 32 machines. That led to [the bypass](bypass.md).

**A machine capped at 50 Mbit/s, with 3% loss,** had one connection make no progress for 20 s, which the transport took for a dead path. TCP now
retries every second, and the limit is longer while other connections carry vectors ([failure-detector](failure-detector.md)). The same conditions
then passed on 32 and on 256 machines, once each. We could not make the old code fail on shaped links, so that is thin evidence.

**With 32 ranks on each of 256 cores, a kill took up to 8.35 s to be reported,** the shrink 10.7 s, and the next communicators failed without cause. Half of all
ranks knew within 0.34 s, and the 24 slowest machines were all of the committee. A last word that is not confirmed in 20 ms was repeated to every rank of the far node.
Each rank that it reached took itself for the first on its node to know, and told its 41 links in the same way: 32 x 41 x 32 datagrams a round, on a core that handles about 10,000
a second. We first suspected the nodes that turn to the committee after 100 ms, but the verdict had been reached before the trouble began. Now a rank passes the word on
only if it is not on the node's board yet, and retries share a budget of 64 datagrams; the last try still goes to all. The seeded simulation had run 1,000 nodes and seen
nothing, because its datagrams cost no time. `tests/recovery/crowded_test.cpp` charges 100 us for each: at 256 nodes a kill took 1,544 ms before and 103 after. On the real
machines the longest was then 0.78 and 0.63 s.

**The next run blamed a rank for a connection that could not be made in 20 s.** By its timing the dial began during a planned cut of 0.2 s, so it was probably a relay
opening a path that the job never needed; why that path stayed dead we do not know. A relay now uses only paths that it has, and a dial gets the same patience as a
connection. The run after that had no violation.

**The machines themselves.** Growing from 64 to 256 took 8.5 minutes, six machines missed the first copy of the files, and two had dead links and were replaced at 2
minutes each. A run on 1,000 needs a way to leave machines out, and a small bundle. We put it off, since 256 had only just passed.

## 1,000 machines could not be had

With the run rehearsed and its predictions committed, a request for 1,000 machines failed after 20 minutes, and one for 520 after 15. Then 272 came, in 10 minutes. That is enough to be
in the regime where [paths open on demand](cold-paths.md), and it broke our allowance for them at once.

Later the same day, after recovery had changed, a second request for 520 failed, and so did one for 256. So the last code has had 8,192 ranks only in simulation.

Whole machines also lost their links there for a minute or so, and came back. One did while Open MPI ran with 8,192 ranks, which was killed after 100 s, so that is no result for it. Six more
did while Gloo connected every machine to every other; we stopped that run, and did not try Gloo again. **The runs after the fix left those seven out,** and one more to match the committed prediction
for 264. So they are no exact repeat: one of the seven had been blamed in a false alarm.

## The second round

We asked once more for 1,000 machines, and were refused after 20 minutes. So the final code ran on 32 and 128 two-core machines (a104a17), and on 270 one-core ones (e8c7c95, two small fixes later).
[The performance page](../docs/performance.md) has the medians. All runs are real, on private buffers. Exposed ms on the one-core machines, in the order run:

| machines | ranks | late | agreed | local | fixed | Open MPI |
|--:|--:|---|---|---|---|---|
| 32 | 32 | nobody | 96, 96, 107 | | 99, 97, 98 | |
| 270 | 270 | nobody | 154, 156, 149 | 146, 143, 143 | 156, 144, 147 | |
| 32 | 32 | one | 55, 59, 68 | | 74, 76, 84 | |
| 270 | 270 | one | 92, 103, 95 | 93, 96, 96 | 96, 106, 102 | |
| 270 | 8,192 | one | 247, 231, 242 | 285, 296, 335 | failed, 256, failed | 930, 1,031, 901 |

- Agreed and Open MPI compute until a deadline. Local and fixed do a fixed amount of work, which costs most where ranks share a core. So compare within those pairs.
- From 32 to 270 machines the exposed time grew 1.6 times. All 18 runs of the library on 270 ended without an error.
- With 8,192 ranks the worst 99th percentile was 697 ms for a step, and a machine used 590 to 710 MiB. The library was ready in 3 s, and Open MPI in 27 to 30.
- The first version took 88 to 217 ms with 8,192 ranks, on library buffers and other machines. We did not run it here, so **we cannot say whether this version is quicker at that size.**
- The fixed grid's failures are [its own](what-limits-the-real-step.md#seen-and-left-alone).

**Faults.** At each size and with each kind of completion, one job went through a brief pause, a kill, resets of all connections, a pause, a cut, a replaced machine and a split. It returned to full size after each loss, and no promise was broken.

| ranks | slowest error, s | time lost beyond a fault, s |
|--:|--:|--:|
| 256 | 1.62 | 0.1 to 0.5 |
| 1,024 | 1.62 | 0.3 to 1.4 |
| 8,192 | 1.83 | 2.5 to 5.5 |

A delay of 5 to 15 ms, 1% loss and links of 300 Mbit/s caused no error, though in only 25 to 40 s a run. With 8,192 ranks that run was agreed only.

**Two mistakes of ours.** We ran the 32 and the 128 machines at the same time in one cluster, to save time. They seem to share hosts, and every library was 1.5 times slower than on earlier clusters.
And the checker of rejoins takes quadratic time: it had not finished 8,192 ranks after ten minutes. We checked those two runs with a copy that caches `World.formed` and `World.ended`, which took a minute. The repository's checker has since been mended.

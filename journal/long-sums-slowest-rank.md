# Where a scripted long sum's time goes

**Decision.** The slowest rank does only what no other can do for it. Once a member of its group has finished staging, it makes no more presums.
With four other changes that took about a tenth off 4 nodes of 8, but the tree as it stands does not show that gain.
**The scripts are slower than 90f3ae10 in every case that was timed, and miss all six goals.** So `LATECOMER_SCRIPTS=long` stays off.
[A later page](long-sums-sending-while-staging.md) has what has been mended since.

## Where it stands at 876dce57

Mean exposed ms, on a quiet host: the median and range of three runs in turn. MPICH 5 was the only peer, and was not tuned again.
The scripts kept a time sheet in the first five rows, whose cost was not measured. The capped job has 8 nodes of 2, and links of 400 Mb/s behind hidden queues.

| | 90f3ae10 | scripts | MPICH 5 | MPICH over scripts | goal |
|---|--:|--:|--:|--:|--:|
| 1 x 32, calm | 5.4 (5.3 to 5.7) | 5.6 (5.1 to 5.8) | 9.3 (9.3 to 9.5) | 1.66 | 2.0 |
| 1 x 32, late | 2.2 (2.0 to 2.4) | 2.7 (2.1 to 3.0) | 7.0 (6.8 to 9.4) | 2.56 | 3.0 |
| 4 x 8, calm | 7.3 (7.3 to 7.4) | 8.1 (7.8 to 8.4) | 10.3 (10.2 to 10.6) | 1.27 | 1.4 |
| 4 x 8, late | 3.7 (3.7 to 5.2) | 4.1 (4.0 to 4.4) | 7.5 (7.0 to 7.7) | 1.84 | 2.0 |
| 16 x 2, calm | 13.8 (13.7 to 15.2) | 15.4 (14.7 to 15.6) | 14.4 (14.1 to 16.4) | 0.94 | 1.3 |
| 16 x 2, late | 9.8 (9.5 to 10.3) | 11.9 (11.0 to 12.3) | 10.2 (10.1 to 10.7) | 0.85 | 1.3 |
| capped | 149 (147 to 160) | 183 (179 to 199) | | | |
| 4 x 8 on four cores | 20.9 (18.3 to 23.5) | 22.8 (18.9 to 25.5) | | | |

With stepping out, the late rows of 4 and 16 nodes take 4.4 (4.1 to 4.5) and 11.8 (11.5 to 11.8).

- **Capped links now lose 23%, where they lost 8%.** The cause is not known. The larger receive buffers and the new order of the fan-out are the suspects: time each alone first.
- **On 16 nodes the engines' threads do a third of the socket work again,** 1.9 ms a rank, against 0.3 where ranks send while they stage and the thread stays away. Those two changes were left out because neither gained alone.
  That was probably a mistake: with both, the scripts were level with the engine or 9% ahead on 16 late nodes, and here they are a fifth behind. Take them from the commit named below.

## The problem

The scripts were [level with the engine](scripts-over-tcp.md), where a throwaway prototype was a quarter quicker on 1 and on 16 nodes. Nobody knew why.
So the benchmark got a [time sheet](../tools/bench/README.md#where-the-time-goes).

All figures from here on are for the real step: 32 ranks, 4 MiB, private buffers, and nodes as network namespaces on a virtual AMD EPYC (Zen 3) of 32 cores. Every answer was checked, and none was wrong.
**Its host was often busy.** In the worst sets the cores waited for it for a quarter of the time, and runs of one program differed fivefold. So a figure here is the *median step's* exposed ms in a run of 30 steps,
and a cell has the median and range of three shuffled runs. Sets that were too noisy are marked. The variants were switches in one build, decd57f6, which is not merged.

## The breakdown

Ms of the mean rank, and in brackets of the rank that returned last. Then when half and all of the ranks had last done that work, in ms from the last arrival. Each pair of columns is one of three runs.
*After* has the rule above and four changes that later showed no gain alone: ranks send while they stage, rows go before reads, the engine's thread stays away longer, and huge pages.

| | MiB | 4 x 8 calm, before | | after | | MiB | 16 x 2 late, after | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| staging | 4.0 | 1.80 (2.14) | 1.3, 4.1 | 1.63 (1.66) | 0.7, 2.5 | 4.0 | 1.38 (1.37) | -1.8, 1.6 |
| folds | 1.0 | 1.08 (0.89) | 3.7, 5.3 | 1.04 (0.91) | 2.7, 3.5 | 2.1 | 0.93 (0.92) | 0.8, 3.6 |
| sums, which end the way up | 0.1 | 0.15 (0) | 4.8, 6.5 | 0.13 (0.18) | 3.5, 4.9 | 0.1 | 0.42 (0.66) | 4.0, 5.8 |
| sealing and placing | 1.1 | 0.22 (0.13) | | 0.20 (0.15) | | 2.2 | 0.25 (0.23) | |
| sending, in the kernel | 0.8 | 0.73 (0.29) | 4.8, 7.0 | 0.67 (0.70) | 3.2, 5.3 | 3.9 | 2.08 (2.33) | 4.5, 7.0 |
| receiving, which ends the way down | 0.8 | 0.71 (0.52) | 5.7, 7.1 | 0.63 (0.81) | 4.3, 5.7 | 3.8 | 1.91 (1.92) | 6.3, 7.7 |
| copying out | 4.0 | 1.25 (1.66) | 7.1, 7.8 | 1.37 (1.72) | 5.8, 7.1 | 4.0 | 1.27 (2.46) | 7.2, 10.0 |
| return, after the agreement | | | 7.3, 7.9 | | 6.0, 7.1 | | | 7.9, 10.0 |
| waiting, in all | | 2.5 (1.4) | | 1.2 (0.8) | | | 3.2 (1.4) | |
| roofline, calm | | 4.4 | | 4.4 | | | 5.4 | |

The MiB are those that a rank writes or moves, and nearly all leave its cache. The roofline is the prototype's: 0.35 ms to write a MiB to memory and 0.15 to read one, or the cores' time if that is more.
On one calm node, staging takes 2.0 ms, folds 1.2 and copying out 1.3, against a roofline of 4.0.

- **The scripts do no more work than the prototype.** On 16 late nodes a rank is busy for 8.4 ms, and the prototype's for 8.5. So it is not copies, digests or the engine's turn.
- **Ranks are not alike.** The last to return takes up to twice as long over its copy, and is busy nearly all the time. It is then the last to arrive in the next step, 1 to 2 ms after the median.
  We infer that its cache has more than its share of the cores. The step takes as long as that rank's work.
- **Direct folds were the wrong way round.** Only a rank that lags finds its own presums ready. So the slowest made them, while the others staged everything and then waited.
- **On 16 nodes the prototype can also take reads off that rank,** since any rank reads any socket there. Here a socket belongs to a process. That may be the rest of its lead, and was not tested.
- **The agreement costs 0.1 to 0.7 ms,** for the mean rank.

## Each change

| Between nodes | 4 x 8, calm | 4 x 8, late | 16 x 2, late |
|---|--:|--:|--:|
| MPICH 5, nonblocking and in place | 9.9 (9.7 to 10.2) | | 9.5 (9.4 to 10.0) |
| The prototype | 8.0 (7.7 to 30) | 3.8 (3.7 to 4.3) | 6.9 (6.9 to 7.2) |
| The engine | 8.3 (7.6 to 24) | 3.9 (3.6 to 4.1) | 8.8 (8.6 to 9.8) |
| Scripts, before | 8.2 (7.5 to 8.3) | 4.1 (4.0 to 4.8) | 9.8 (9.8 to 11.1) |
| Scripts, after | 7.5 (7.1 to 7.6) | 3.8 (3.8 to 3.9) | 8.0 (7.8 to 8.5) |
| but the thread sends while ranks stage, and reads go first | 7.2 (6.8 to 7.3) | 3.6 (3.5 to 3.7) | |
| but ranks also read while they stage | 7.4 (7.4 to 12) | | 8.3 (7.8 to 9.5) |
| but in small pages | 7.3 (7.3 to 7.4) | | |
| but with the kernel's own receive buffers | 7.3 (7.0 to 29) | | |
| but never any direct fold | 7.4 (7.3 to 32) | | |
| but copying out before any row | 7.6 (7.3 to 7.9) | 4.1 (4.1 to 4.4) | |
| but with pieces of 43 KiB | 7.4 (7.0 to 14) | 3.8 (3.4 to 3.8) | |
| but no result wakes a sleeping rank | | | 8.2 (8.1 to 8.5) |

The rule for presums was not timed alone. We took it for the gain, since no other change was missed when it was taken away. A later set, on another host, was in small pages and had the fan-out below:

| | 4 x 8, calm | 4 x 8, late | 16 x 2, late |
|---|--:|--:|--:|
| MPICH 5 | 11.5 (9.6 to 11.7) | 7.3 (7.2 to 7.4), two runs | |
| The prototype | | | 7.5 (7.1 to 7.9) |
| The engine | 9.1 (7.3 to 13) | 4.2 (4.1 to 4.3) | 9.3 (9.2 to 10.0) |
| Scripts, ranks send while they stage | 8.0 (7.5 to 13) | 3.8 (3.4 to 4.2) | 9.5 (9.5 to 11.9) |
| Scripts, the thread does | 8.0 (7.6 to 8.2) | 3.9 (3.8 to 4.1) | 9.6 (9.1 to 11.0) |
| that, with the thread's usual short lease | 8.1 (7.9 to 8.7) | | |
| One read, then two copies, in turn | 8.2 (8.1 to 8.6) | 5.1 (4.1 to 6.2) | 12.3 (10.2 to 13.0) |
| A fan-out in rows of four sends, for any rank | | | 10.7 (8.9 to 11.6) |
| The piece names the reader | 8.2 (7.9 to 16) | | |
| Pieces of 64 KiB | 7.6 (7.2 to 8.1) | | |

On 16 late nodes the scripts beat the engine by 9% in the first set and were level in the second. Huge pages or larger receive buffers may be the difference. **No set of 16 calm nodes was quiet enough to tell variants apart.**

| One node of 32, a noisy set | calm | one late, a quiet set |
|---|--:|--:|
| MPICH 5 | 10.7 (10.5 to 11.6) | |
| The prototype, with timed groups | 4.4 (4.2 to 4.9) | |
| The engine | 5.5 (5.1 to 14) | 1.8 (1.7 to 2.2) |
| Scripts, before | 5.8 (5.5 to 11) | 1.9 (1.8 to 1.9) |
| Scripts, with the rule for presums and longer spinning | 5.3 (4.9 to 7.0) | |
| Timed groups and rings, pieces of 32 KiB | 5.7 (5.3 to 14) | |
| those in huge pages | 4.7 (4.4 to 13) | 2.4 (2.3 to 2.5) |
| those with pieces of 16 KiB, in small pages | 4.7 (4.3 to 10) | |
| those of 32 KiB, not waiting for the cut | 11 (5.6 to 13) | |
| those of 32 KiB, not copying out while staging | 6.6 (5.3 to 7.0) | |

**Why timed groups had lost.** A single node took the 64 KiB pieces that are meant for sockets. Ranks that came early staged everything before the cut, so no ring was used.
And the copying out came only after the staging, which spread the ranks again. With all three mended, groups take about an eighth off a calm step, but add a quarter to a late one, and suffer more from a busy host.
Probes also find no neighbour at all unless their pages' translations are warm. So the timing stays out.

## Other changes, made by reasoning

| Change | Reason | Measured |
|---|---|---|
| Each owner sends its results to the next node first. | All began with the last node, so the first got every result at the very end. | Only in a noisy set. |
| Results are packed on slow links and when sparse. A lone rank's input leaves as it lies, or packed. | The engine does that, and an eighth of the results' bytes would explain most of the 8% on capped links. | Not alone. Capped links got slower. |
| From eight ranks to a core, the kernel copies inputs beyond a share. | It bounds the page tables, by the engine's rule. | No. |
| Sockets have room for 4 MiB. | On 256 crowded machines, segments were dropped while the reader waited for its core. | No gain on idle cores. |
| Broadcasts, gathers and reduces have [a builder](../src/script/tree_script.hpp). | So that the engine's schedule can go. | No. |

## Wrong guesses

- **That the engine's thread was in the ranks' way.** It takes up to 4 ms of a core on 16 nodes, but that is the sending and reading itself. Giving it to the rank gained nothing alone, but see the first table.
- **That copying out at once, from a warm cache, would pay.** The copy fell from 1.4 to 1.0 ms, but addends waited longer, and the step grew by a quarter.
- **That sleeping ranks made the scripts suffer from a busy host.** Spinning for 50 ms in place of 3 changed nothing that shows.

## What still needs the engine

| | |
|---|---|
| Wide data | Scripts neither truncate partial sums nor refetch. |
| Late and slow nodes over TCP | Sums ahead, relief and the straggler have no rows. Stepping out is behind `LATECOMER_SCRIPTS=late`. |
| Local completion | A node takes and passes on pieces only once the reading process has entered, so an early rank may wait for a late neighbour. |
| Different calls | If they lead to no message, as with two roots that each wait for the other, the engine's watch over slow scripts finds them. So it does for deadlines. |
| The baselines | They have no builders. |
| Sizes of pieces | Over sockets the rule is fixed. |
| Folds by NUMA domain | Presums know only caches. |
| Short vectors on fast links | They never teach the first rank its link's rate, so all are handed over, and lose a fifth. |
| `LATECOMER_PATHS`, `LATECOMER_DISABLE` for folds | Rows and presums do not take part. |
| The transport's turn | Dialling, resending, rails and the pacer run in the engine's turn. They will stay. |

Not timed against 90f3ae10: two rails, 32 ranks to a core, library buffers, blocking calls, in place, other data and sizes, DDP, and the 99th percentile.

**Memory.** [Idle communicators give their pages back.](idle-communicators.md) Each that is in use still keeps a staged vector for every rank. Staging blocks and rooms have one writer, so they could come from the process's heap, which all its communicators share.
The result has many, and needs a pool for the node.

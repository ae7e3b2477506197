# What made the scripted long sum as quick as the engine, and what did not

**Decision.** With a rank on every core and a fast TCP link, a rank [sends while it stages](../src/runtime/scripts/staging_turns.hpp), and the engine's thread stays away while the rank is with a long call.
Pieces are short only on a slow link, and a single node has its own. Timed cache groups and huge pages stay out.
**The scripts are now about level with 90f3ae10, and miss at least four of the six required ratios.** They still lose some cases, so `LATECOMER_SCRIPTS=long` stays off.

## The problem, and the method

The scripts were [4 to 23% slower](long-sums-slowest-rank.md) than 90f3ae10, where a throwaway prototype was a quarter quicker on 1 and on 16 nodes.

All figures are exposed ms of the real step: 32 ranks, 4 MiB, private buffers, and nodes as network namespaces on a virtual AMD EPYC (Zen 3) of 32 cores. Every answer was checked, and none was wrong.
A figure is a run's *median step*, and a cell has the median and range of its runs, or else lists them. MPICH 5 was the only peer, and was not tuned again.
Most variants took turns of five steps within one run, since the host was often busy. Set C was quiet, set A partly, and set B not. **Even so, differences under 5% show nothing.**

## Where it stands

Set C, three runs. Its build was c9ac3e96's changes with huge pages, before halos had their scripts.

| | 90f3ae10 | scripts | MPICH 5 | MPICH over scripts | required |
|---|--:|--:|--:|--:|--:|
| 1 x 32, calm | 5.3 (5.2 to 5.4) | 5.4 (5.2 to 5.6) | 10.7 (10.1 to 10.8) | 1.98 | 2.0 |
| 1 x 32, late | 2.2 (1.9 to 2.2) | 2.3 (2.2 to 2.6) | 7.2 (6.9 to 8.0) | 3.08 | 3.0 |
| 4 x 8, calm | 7.8 (7.6 to 7.9) | 7.6 (7.6 to 7.9) | 10.2 (10.1 to 10.7) | 1.34 | 1.4 |
| 4 x 8, late | 4.0 (4.0 to 4.1) | 3.7 (3.7 to 3.7) | 7.6 (7.3 to 7.8) | 2.05 | 2.0 |
| 16 x 2, calm | 14.8 (14.4 to 15.0) | 13.7 (13.6 to 13.7) | 15.1 (14.5 to 16.1) | 1.10 | 1.3 |
| 16 x 2, late | 10.4 (10.3 to 10.6) | 10.2 (10.2 to 11.1) | 10.6 (10.3 to 11.4) | 1.03 | 1.3 |

The two late ratios that reach their mark do so by the median step, beside one untuned peer. By the mean step they are 2.6 and 2.0.

| Calm, 90f3ae10 / scripts, the mean of two runs | 1 x 32 | 4 x 8 | 16 x 2 |
|---|--:|--:|--:|
| Library buffers | 1.9 / 1.9 | 4.4 / 4.2 | 9.9 / 9.2 |
| In place | **3.2 / 4.3** | 6.7 / 6.4 | 13.0 / 11.7 |
| Blocking calls | 6.2 / 6.3 | 8.8 / 8.9 | 15.6 / 16.2 |
| Wide data | 5.3 / 5.3 | **8.6 / 9.4** | |
| Sparse data | 5.4 / 5.2 | 7.0 / 7.1 | |
| 1 MiB | **1.5 / 1.7** | 3.1 / 2.6 | |
| 64 MiB, one run | 157 / 154 | 197 / 190 | |
| On four cores, the median of three | 18 / 20 | 22 / 22 | |

## Each change by itself

| Between nodes | set | 4 x 8, calm | 4 x 8, late | 16 x 2, calm | 16 x 2, late |
|---|---|--:|--:|--:|--:|
| 90f3ae10 | A | 7.3, 7.5 | 3.9, 4.1 | 12.4 | 8.9 |
| The prototype | A | 6.7, 7.0 | 3.6, 4.3 | 9.5 | 7.1 |
| All changes, in huge pages | A | 6.8, 7.2 | 3.8, 3.7 | 11.2 | 7.2 |
| without the longer lease | A | 7.2, 7.5 | 3.7, 3.9 | 13.5 | 9.7 |
| without that, sending while staging, or sending before reading | A | 7.1, 7.2 | 4.1, 4.1 | 13.3 | 8.6 |
| but reading while staging too | A | 6.8, 7.1 | 3.6, 3.7 | 11.6 | 7.7 |
| in small pages, a run of its own | A | 7.1, 7.6 | 3.5, 3.6 | 11.9 | 9.3 |
| 90f3ae10 | C | 7.8 (7.6 to 7.9) | 4.0 (4.0 to 4.1) | 14.8 (14.4 to 15.0) | 10.4 (10.3 to 10.6) |
| All changes, in huge pages, runs of their own | C | 7.6 (7.6 to 7.9) | 3.7 (3.7 to 3.7) | 13.7 (13.6 to 13.7) | 10.2 (10.2 to 11.1) |
| in small pages, likewise | C | | | 14.1 (13.7 to 15.2) | 9.8 (9.7 to 12.0) |
| All changes, in turn with the next three | C | 7.6 (7.4 to 7.9) | 3.7 (3.7 to 4.0) | 13.4 (13.0 to 13.6) | 9.2 (9.1 to 10.3) |
| without sending while staging | C | 7.5 (7.5 to 8.0) | 3.8 (3.7 to 3.9) | 13.6 (13.2 to 14.4) | 9.3 (9.0 to 10.5) |
| without sending before reading | C | 7.5 (7.4 to 7.6) | 4.0 (3.6 to 4.3) | 13.4 (12.9 to 14.2) | 9.2 (9.0 to 9.4) |
| with 700 us before a rank counts as late | C | 7.5 (7.2 to 7.8) | 3.6 (3.5 to 3.6) | | |

Set A had two runs, and on 16 nodes the second was too noisy to list.

- **The longer lease is the one gain that shows by itself,** a sixth or more on 16 nodes, and that from one quiet run. A row or a turn's reads outlast the usual 200 us. The thread then took the engine from a rank that was still there.
- **Sending while staging and sending before reading show no gain by themselves.** They stay because leaving out such changes cost a fifth the last time. They are the first to delete if a quieter machine confirms this.
- **Huge pages** gave 5% or more in set A, and nothing that shows in set C. They also move the default path's mappings, so they were left out. They are in b56859c5.
- **Nothing showed** for pieces of 64 or 43 KiB on 4 nodes, and on 16 they lose 7 to 15%. Nor for always or never folding directly, a shorter read ahead, spinning for 50 ms, huge pages for partial sums, or holding the copying out until the last rank has staged.
  Copying out in batches, and reading few sockets in a turn, were timed only in set B, and gained nothing there.

### Capped links

8 nodes of 2, with links of 400 Mb/s behind hidden queues. Mean exposed ms of single runs of ten steps.

| | before | after |
|---|--:|--:|
| 90f3ae10 | 167, 147 | 168, 155, 169 |
| Scripts | 191, 166 | 159, 162, 173 |
| with the kernel's own receive buffers | 198, 155 | |
| with the old order of the fan-out | 183 | |
| without packing | 176 | |
| with pieces of 64 KiB | 168 | |
| with pieces of 32 KiB | 160 | |

**The scripts ignored the plan's size of pieces.** We infer that several senders' 128 KiB overran the hidden queue, where the engine had shrunk its pieces to 32 KiB. Scripts now follow the plan below 1.2 Gb/s, and in tunnels.
Neither suspect showed a clear effect.

### One node

| | A, calm | A, late | B, calm | B, late |
|---|--:|--:|--:|--:|
| 90f3ae10 | 4.8, 6.6 | 1.7, 4.5 | 5.7 (5.3 to 7.3) | 2.4 (1.9 to 3.9) |
| The prototype | 4.3, 5.6 | 1.6, 9.0 | | |
| Flat, in huge pages | 5.4, 4.7 | 2.0, 2.0 | 5.8 (5.8 to 6.7) | 3.2 (2.5 to 3.4) |
| Timed groups and rings, pieces of 32 KiB | 4.8, 4.7 | 3.8, 2.9 | 7.5 (7.4 to 8.8) | 3.8 (3.5 to 3.9) |
| waiting 1 or 2 ms for the cut | 4.5, 4.5 | 3.7, 2.0 | 7.3 (7.2 to 8.4) | 4.7 (4.4 to 5.2) |
| that, with pieces of 16 KiB | 4.5, 4.2 | 2.3, 2.3 | 8.6 (7.9 to 9.9) | 3.8 (3.6 to 6.1) |
| waiting, but not copying out while staging | 5.4, 5.1 | 2.6, 2.2 | | |
| waiting, but without rings | 5.6, 5.2 | 3.1, 2.5 | | |

**Rings gain about a tenth on a quiet host, and lose a quarter or more on a busy one.** All members of a group wait for any that has lost its core. On a busy Zen 4 the prototype lost too: 8.3 against the engine's 5.2.
With a late rank they never gained. So cores are not timed. The probes, with a portable clock, are in d8c67c9c. On that Zen 4 three near lines took 40 to 120 ns and three far ones 320 to 400, but a disturbed reading of the clock made some far ones seem near.
Set B used those probes, so they may have a part in its loss.

Where hwloc knows the caches, rings are used as before, and a rank now copies out beside its ring, which took an eighth off in set A. **That has never been timed on a true topology.**

## Wrong guesses

- **That the late rank should stage through its cache.** One rough turn on the Zen 4 halved the exposed time. In set C it gave 2.1 (2.0 to 2.2) against 2.2 (2.1 to 2.3), and lost on 4 nodes.
- **That staged inputs in huge pages compete for the same sets of a cache.** Shifting each by 4,352 bytes made one node two fifths slower, and by 4,096 gained nothing.
- **That 16 late nodes had reached the prototype,** after one run of 7.2 against the engine's 8.9. Three quiet runs did not repeat that.

## What stands in the way

The time sheet of one run on 16 calm nodes in set A: ms of the mean rank, and of the one that returned last.

| | mean | last | half and all had ended, from the last arrival |
|---|--:|--:|--:|
| staging | 1.4 | 1.4 | -0.4, 2.1 |
| folds | 0.9 | 0.8 | 2.3, 4.9 |
| sums and placing | 0.6 | 0.9 | 4.8, 7.0 |
| sending | 2.0 | 2.5 | 5.4, 8.2 |
| receiving | 1.7 | 1.5 | 7.4, 8.4 |
| copying out | 1.4 | 2.8 | 8.3, 10.9 |
| waiting | 2.8 | 1.1 | |

The step took 11.1, and its roofline is 5.4.

- **The last rank is busy for nine tenths of the step,** and copies out at half the others' speed. Only less work for it would help.
- **Any rank reading any socket was not built.** It needs descriptors and half-read frames that pass between processes, and it is the one difference from the prototype that is left on 16 nodes.
- **Wide data** is not truncated. Between nodes it loses, and breaks the bound on memory.
- **One node** loses in place, at 1 MiB and with a late rank. Nobody has traced why.

Not timed: two rails, tunnels, 32 ranks to a core, ranks that post and go on computing, DDP, the 99th percentile, and real machines.

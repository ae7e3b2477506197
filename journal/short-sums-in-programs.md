# What do short sums cost a real program?

**Decision.** The butterfly scatters longer vectors in slices. The engine's thread no longer spins between calls, and naps between short blocking ones. The agreement's datagrams may be up to 4 KiB long,
and a short call spins for 300 us before it sleeps. The engine does not make a butterfly's sums itself. **The goals are met on two nodes, and missed on four and eight.**

Figures are real, from quiet 32-core virtual EPYCs with nodes over loopback, unless they say otherwise. The sections come from three hosts, and the same code varied by 10 to 20% between runs.

## Before and after

`benchmarks/programs.py`, 16 ranks: the shim's time against Open MPI's, as the median of the pairs of runs. The two builds also differ in other work, and ran on different hosts.

| | 1 node: ebc0ed61, 3 pairs | 5cf02081, 5 pairs | 4 nodes: ebc0ed61 | 5cf02081 | goal |
|---|--:|--:|--:|--:|--:|
| LAMMPS, rigid bodies (38 KB) | -14% | -14% | +15% | +11% | +2% |
| LAMMPS, Ewald (3.7 KB) | +5% | 0% | +5% | +8% | +2% |
| GROMACS | +3% | -3% | +9% | +1% | +2% |
| CP2K (2 KB) | +31% | +10% | +20% | +13% | +2% |
| LAMMPS, 2 MB, tuned Open MPI (1 pair, then 3) | -10% | -10% | -2% | -3% | -15% |

Under the shim, about two runs of CP2K in five take 0.3 s longer than the others, on one node too. We took that for the sleeping below, but it is still there, and **we have not found the cause.**

Single sums at ebc0ed61, one run, us for Latecomer / the best MPI. [The manual](../docs/performance.md#real-single-sums) has those of 5cf02081, for 16 ranks, and [an older page](expensive-sends.md) the tables that they replace.

| nodes x ranks | 16 B | 1 KiB | 4 | 16 | 64 | 256 |
|---|--:|--:|--:|--:|--:|--:|
| 2 x 4 | 21 / 16 | 33 / 18 | 38 / 34 | 73 / 60 | 134 / 114 | 387 / 281 |
| 4 x 2 | 44 / 31 | 62 / 29 | 76 / 37 | 124 / 85 | 241 / 131 | 534 / 333 |
| 8 x 1 | 58 / 32 | 75 / 36 | 103 / 40 | 170 / 88 | 332 / 139 | 743 / 333 |
| 4 x 8 | 61 / 49 | 95 / 48 | 126 / 87 | 231 / 164 | 375 / 248 | 719 / 681 |
| 8 x 4 | 97 / 67 | 141 / 72 | 189 / 104 | 330 / 204 | 680 / 308 | 1,005 / 715 |

The step in blocking calls on 4 nodes of 8 took 9.9 ms against Open MPI 4's 12.4, and with a late rank 9.6 against 10.2, in one run. At 5cf02081 the first takes 7.7, 7.7 and 8.3 against 11.5, 12.0 and 12.6.
That gain is not this page's: its vector is long.

## The butterfly

Switches in 42e49a46. Median us of two or three runs in turn.

| nodes x ranks | | 16 KiB | 32 | 64 | 128 | 256 | 512 |
|---|---|--:|--:|--:|--:|--:|--:|
| 4 x 8 | the old choice | 190 | 270 | 365 | 608 | 837 | 1,338 |
| | the grid | 245 | 346 | 352 | 499 | 681 | 1,225 |
| | **slices, and a piece for each rank** | 188 | 240 | 346 | 523 | 680 | 1,237 |
| | and the engine sums up to 128 KiB | 231 | 355 | 359 | 613 | 750 | 1,177 |
| 8 x 1 | the old choice | 221 | 318 | 425 | 488 | 770 | 1,155 |
| | the grid | 243 | 322 | 333 | 544 | 781 | 1,152 |
| | **slices** | 214 | 252 | 298 | 428 | 757 | 1,239 |
| | and the engine sums | 217 | 262 | 362 | 458 | 762 | 1,337 |
| 6 x 2 | the old choice | 215 | 272 | 378 | 490 | 719 | 983 |
| | **slices, and a piece for each rank** | 188 | 240 | 307 | 479 | 686 | 1,080 |
| | and the engine sums | 213 | 221 | 315 | 534 | 671 | 1,094 |
| 2 x 8 | the old choice | 108 | 146 | 197 | 297 | 504 | 1,007 |
| | **a piece for each rank** | 99 | 127 | 183 | 272 | 493 | 698 |
| | and the engine sums | 106 | 145 | 209 | 316 | 512 | 658 |

From 128 KiB on, the old choice among more than two nodes is the grid, which shows the noise. Slices alone (8 x 1) gain 20 to 30% at 32 and 64 KiB, and nothing from 256 KiB on, so the grid keeps those.
Shorter pieces alone (2 x 8) gain about a tenth, which is within the noise. So was holding them for one write. Two nodes now keep the butterfly up to 512 KiB.

**The wrong guess.** On a busy Zen 4, a rank took 33 us for a sum of 20 KB that another core had received, and a lone rank 22 us for twice as much. So we had the engine sum within its turn, with no hand-off.
On a quiet machine several cores are as quick or quicker, and the turns that it saves do not show.

## The thread between calls

Benchmarks call back to back, and programs do not. With 1 ms of compute before each 8-byte sum, four ranks on four busy cores, as two nodes (median us, single runs):

| | the call | compute lost, by the rank that lost most |
|---|--:|--:|
| Open MPI | 42 to 57 | 17 to 39 |
| before | 86 to 119 | 77 to 106 |
| no spinning while nothing is open | 89 | 87 |
| and naps of 4 ms | 72 | 60 |
| **and naps of 20 ms** | 71 | 45, where Open MPI lost 41 |

Each wake-up took about 45 us from the rank, so short naps gained little. Rank 0's process now switches threads 0.1 times a call, where it did twice.
On the quiet machine we only ran 16 ranks on 32 cores, where the thread has a core of its own, and saw no gain: 76 us against 78 to 83. **A quiet run with a rank on every core is still owed.**

A report that lies in the socket would make its ranks seem as late as its reader. So the engine works out from the stamp how long it lay there.
The prices are that a lost datagram may be sent again after 40 ms in place of 20, and that the first long call after 64 short ones gains nothing from the lateness of a node's lowest rank.

## Sleeping after a long yield

[One lost time slice](busy-neighbour.md) made a rank sleep after 20 us of every wait, for the next 100 ms. In a sweep on eight nodes, the first three sizes took 81, 84 and 75 us, and with 500 us of spinning without yields 67, 61 and 63.
Later sizes did not differ, so we infer that the start of the job had spent the budget. CP2K on four overloaded cores took 5.7, 4.9 and 3.1 s, with 500 us before sleeping 4.5, 3.0 and 2.7, and on Open MPI 2.0 to 2.1.
We kept the yields, and took the 300 us that the older page had found harmless.

## Longer datagrams

A value of 1 KiB made reports too long for 1,300 bytes, so they took TCP. As datagrams, that call went from 84 to 57 us on 4 x 4, and from 78 to 73 on 8 x 1. At 4 KiB nothing changed, presumably because of the seal, so that is the limit.

## What is left

A vector's agreement costs as much as a whole 8-byte sum, 45 to 70 us, where the goal allows a bare one's 19 to 37. In a profile of a witness, `sendto` takes four times as long as `recv`, and is spread evenly over the kernel:
waking `epoll` is under a tenth of it. So only fewer sends in a row would help. By arithmetic, [doubling of reports and votes](short-vectors.md#on-loopback-a-send-is-the-hop) would bring eight nodes from 58 to about 48 us, and four next to nothing.

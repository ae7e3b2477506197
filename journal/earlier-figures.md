# Earlier figures

**No decision.** This is a record of measurements, of versions that have since been replaced.

This was the performance page at ea5763c, with every run, every goal and every failed run up to then. It is kept as it
stood, because it holds the only measurements on more than 128 machines. [Performance](../docs/performance.md) has the
current figures.

A step is a halo exchange, an 8-byte allreduce and a 4 MiB allreduce, in flight together. Its *exposed* time is the step less its compute time and its
worst lateness. *Agreed* is the default, in which a rank goes on once every rank has the result. *Local* is [local completion](../docs/guarantees.md#local-completion).

*Fixed* is our own best fixed schedule, tuned. It rounds at every addition, agrees on nothing, and lets each node go on as soon as it has its result.
*Fixed, agreed* is the fixed grid with our exact sums and commit, so it shows what following arrivals is worth. Every answer in these runs was checked.

## Modelled: 8,192 ranks at 200 Gb/s

[karsvik.toml](../machines/karsvik.toml), library buffers, 700 us of compute, and ranks up to 400 us late. Mean step in us, over three seeds (four for `karsvik`), which
differ by 16 us at most. The library has no settings, and its 30 steps (60 for `karsvik`) include its trials of other plans.
`benchmarks/modelled.py run rivals steps` makes the [rows](../benchmarks/results/modelled-steps.csv).

| workload | agreed | local | fixed | fixed, agreed | the first version, agreed |
|---|--:|--:|--:|--:|--:|
| `karsvik`: another rank late in each step, and bursts | **1,451** | **1,342** | 1,459 | 1,556 | 1,496 |
| `one-late`: the same without bursts | **1,348** | **1,320** | 1,445 | 1,511 | 1,386 |
| `same-late`: always the same rank | **1,350** | **1,265** | 1,443 | 1,511 | 1,382 |
| `few-late`: eight ranks | **1,327** | **1,299** | 1,415 | 1,479 | 1,366 |
| `node-late`: a whole node | **1,482** | **1,451** | 1,514 | 1,575 | 1,481 |
| `diffuse`: every rank a little | 1,550 | 1,520 | 1,508 | 1,575 | 1,535 |
| `calm`: nobody | 1,200 | 1,170 | 1,124 | 1,189 | 1,175 |
| `bursts`: nobody, with bursts | 1,360 | 1,294 | 1,249 | 1,338 | 1,358 |
| `calm`, data of a wide range | 1,285 | 1,256 | 1,130 | 1,343 | 1,341 |
| `calm`, 98% zeros | 1,187 | 1,159 | 1,124 | 1,177 | |
| `calm`, each rank fills in its own block | **1,090** | **1,066** | 1,124 | 1,076 | |

Bold is ahead of fixed. The worst 99th percentile on `karsvik` is 1,540 agreed and 1,475 local.

**The last column is from an older simulator.** That one let all eight cores of a node sum, where one really drives the link. Correcting it added up to 27 us to the
library's step, and 16 to 22 to the fixed grid's ([journal](one-engine.md)). Against the fixed grid's older figure of 1,442, the agreed `karsvik` step is still 9 us behind.

On private buffers `karsvik` takes about 1,690 us, and with blocking calls as well about 2,100. Copying 4 MiB in and out takes each core 600 us.

**Other sizes,** on 2,048 ranks with one late, no halo, library buffers, agreed. Exposed us:

| bytes | 8 | 1K | 4K | 16K | 64K | 256K | 1M | 4M | 16M | 64M |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Latecomer | 13 | 13 | 39 | 42 | 46 | 55 | 92 | 219 | 1,264 | 5,706 |
| fixed | 15 | 17 | 18 | 26 | 31 | 61 | 121 | 325 | 1,320 | 5,363 |

With [arrivals recorded from LAMMPS](../benchmarks/results/modelled-traces.csv) on 2,048 ranks, agreed, the library is between 5 us ahead and 24 behind, in steps of 4 ms and more.

## Real: 32 two-core virtual machines

64 ranks, private buffers, 5 ms of compute, and a rank 64 ms late. TCP goes through a tunnel that shares the cores, so speeds vary between runs and between machines.
Exposed ms of four alternated runs of 40 steps, at 31c9e95, with the median run's mean step in brackets. [Raw](../benchmarks/results/machines/two-core-earlier.jsonl), and [the plan](../benchmarks/plans/two-core.toml).

Compute as a wait until a deadline, which hides whatever runs in the background:

| agreed | nobody late | one late | always the same |
|---|---|---|---|
| **Latecomer** | 37.7, 39.2, 42.2, 44.0 (46) | 23.5, 25.4, 31.4, 31.4 (97) | 25.9, 27.1, 27.2, 28.1 (96) |
| on the best forced plan | 36.7, 36.8, 38.4, 39.1 (43) | 24.3, 24.4, 26.0, 26.9 (94) | 24.3, 24.8, 28.1, 28.4 (96) |
| the first version (2c9c718) | 47.2, 48.7, 54.0, 55.6 (56) | 30.9, 31.2, 37.8, 38.5 (104) | 29.5, 30.6, 33.0, 33.1 (101) |
| fixed, agreed | 35.3, 35.9, 36.2, 38.7 (41) | 24.6, 25.8, 26.4, 30.5 (95) | 23.6, 23.8, 26.5, 29.1 (94) |

Compute as a fixed amount of work:

| | nobody late | one late | always the same |
|---|---|---|---|
| Latecomer, agreed | 39.2, 39.7, 42.2, 43.4 (46) | 32.7, 33.3, 34.8, 34.9 (103) | 31.3, 31.9, 33.9, 37.0 (102) |
| **Latecomer, local** | 38.1, 38.4, 38.5, 40.8 (43) | 23.3, 24.7, 27.5, 27.9 (95) | **12.8, 13.3, 13.5, 13.7** (82) |
| fixed | 34.1, 35.4, 35.5, 36.5 (40) | 22.5, 22.8, 22.9, 24.6 (92) | 21.4, 21.6, 23.9, 24.9 (92) |

On these machines following arrivals pays only when the same rank is always late. Otherwise the limit is the processor time that every node needs to receive
a vector and pass one on ([journal](slow-networks.md#a-level-costs-more-than-a-long-row)).

**Faults,** with 256 ranks on the same kind of machines, once for each kind of completion ([raw](../benchmarks/results/machines/two-core-faults.jsonl)): no promise was broken. The last survivor had its error
0.09 s after a rank was killed, 0.85 s after a pause, and 1.63 s after a cut.

## Real: one quiet 32-core virtual machine

16 ranks, private buffers, agreed, compute as a deadline. Exposed ms of three alternated runs, at e02e3df:

| | | the first version | now |
|---|---|---|---|
| 4 nodes over loopback | nobody late | 9.9, 10.0, 9.8 | 8.7, 7.9, 9.9 |
| | one rank 8 ms late | 5.9, 5.8, 5.8 | 4.6, 4.3, 5.1 |
| 8 nodes, links shaped to 2 Gb/s | nobody late | 32.6, 31.4, 31.4 | 30.9, 31.9, 31.9 |
| | one rank 40 ms late | 18.4, 18.6, 18.4 | 19.1, 19.1, 19.3 |
| one node | one rank 3 ms late | 1.5, 1.5, 1.4 | 1.6, 1.3, 1.6 |

Every frame now has a checksum, which costs 2 to 3% of a step. Short vectors are in [the journal](short-vectors.md#real), and whole programs under the MPI shim in [its journal](shim-default-choice.md#real-programs).

## What falls short

| aim | result | the limit |
|---|---|---|
| modelled, nobody late: at most 8% behind fixed when agreed, and 3% with local completion | `calm` 6.8 and **4.1%**; `bursts` **8.9** and **3.7%** | exact sums on seven cores |
| modelled, wide data: 1,240 us agreed, 1,200 local | 1,285 and 1,256 | the cores ([journal](wide-data.md)) |
| modelled, mostly zeros: 1,070 and 1,040 | 1,090 and 1,066 in blocks; 1,187 and 1,159 scattered | reading the inputs takes 210 us ([journal](zeros.md)) |
| modelled, private buffers: 1,600 us, and 1,850 blocking | 1,690 and 2,100 | the copies ([journal](within-a-node.md)) |
| modelled, up to 256 KiB: within 15 us of fixed | 20 to 25 behind from 4 to 64 KiB, on 8,192 ranks | a separate round for the commit |
| 32 machines, local: within 5% of fixed | 8% behind with nobody late, and 14% with one | wider exact sums, and the plan |
| 32 machines, local, always the same rank: half the time of fixed | 0.59 of it | the tunnel takes the late rank's core |
| 32 machines, agreed: within 5% of the best forced plan | 8% behind with nobody late, and 13% with one | probably a search that is misled by noise |
| shaped links, one late, local: 1.25 times better than fixed | 1.33 times the grid in the median run, but 1.07 times recursive halving | the other nodes' links ([journal](background-work.md)) |
| pacing cuts another communicator's p99 to a third | to 0.41 to 0.50 | it needs a traffic class in the switches ([journal](pacing.md)) |
| short sums on a fast network: at most 1.5 times MPI's time | up to 1.4 on 2 nodes, 2.0 on 4 and 2.9 on 8 | twice MPI's rounds, and one core's sends |

## The first version, beside MPI and Gloo

Everything below was measured at 2c9c718 or before, with agreed completion and compute as a deadline, and has not been repeated. Latecomer used library buffers unless
a table says otherwise, and the peers private ones. The rows `modelled-plans`, `-variants` and `-pacing` that 4f2490f has in `benchmarks/results/` are as old.

### Modelled: ever more ranks

![Exposed time against ranks, modelled](../benchmarks/results/scaling.svg)

Exposed ms with one rank late, on one seed and a forced plan: 3 steps on the Karsvik machine (commit 9fa768b), and 10 on the one-core virtual
machines (62bc56e; the grid b9b671d). Made by `benchmarks/scaling.py`: [raw](../benchmarks/results/scaling.csv).

| ranks | 2,048 | 4,096 | 8,192 | 16,384 | 32,768 | 65,536 | 131,072 | 262,144 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| karsvik, latecomer | 0.271 | 0.277 | 0.282 | 0.298 | 0.304 | 0.311 | 0.324 | 0.330 |
| karsvik, grid | 0.318 | 0.322 | 0.324 | 0.338 | 0.341 | 0.340 | 0.357 | 0.360 |
| one-core, latecomer | 56 | 59 | 62 | 64 | 66 | 69 | | |
| one-core, grid | 43 | 44 | 46 | 47 | 48 | 50 | | |

On the Karsvik machine, taken to keep two levels and its full bisection, 32 times the ranks cost 17% more. On the virtual machines they cost 22% more, since
a [hot spot](hot-spots.md) was removed that had doubled the time at 8,192 nodes. **Those two rows are too hopeful:** the real times at 2,048 ranks were 108 and 72
([validation](../docs/validation.md)).

### Real: 32 to 272 one-core virtual machines

TCP through a tunnel that shares the core; speeds vary between runs and between machines. A vector takes about 40 ms on the wire, and the late rank is 96 ms late.
Exposed ms of every run, 20 to 40 steps each and alternated, the library's after 50 steps of warm-up; commits af43c05 to 2b30f06, and f3eee27 on 264. The ratios are of medians.
[Raw](../benchmarks/results/machines/speed.jsonl), and [how to repeat them](../benchmarks/README.md). **A request for 1,000 machines, and two for 520, could not be met.** The most that could be had was 272,
of which seven lost their links for a while; the runs on 264 leave those out.

| machines | ranks | late | Latecomer | our fixed grid | [baseline](baseline.md) commit | Open MPI | MPICH | Gloo | best peer / ours |
|--:|--:|---|---|---|---|---|---|---|--:|
| 32 | 32 | nobody | 85, 95, 99 | 83, 83, 99 | 96, 101, 102 | 181, 184, 197 | 180, 188, 192 | 122, 131, 140 | 1.38 |
| 32 | 32 | one | 46, 46, 47 | 36, 37, 42 | 53, 60, 61 | 105, 111, 114 | 113, 113, 124 | 95, 96, 103 | 2.07 |
| 256 | 256 | nobody | 149, 153, 157, 168, 172 | 132 to 144 | 258, 269, 283 | 472 | 351, 458, 495 | 220, 224, 255, 362 | 1.53 |
| 256 | 256 | one | 87, 88, 91, 96, 99, 102 | 50 to 62 | 164 to 187 | 335, 388, 413 | 242, 250, 342, 376 | 237 to 384 | 3.17 |
| 264 | 264 | nobody | 87, 102, 116, 118, 136, **failed** | 94, 100, 114 | | 261, 279, 284 | 289, 308, 315 | | 2.41 |
| 264 | 264 | one | 59, 65, 67, 84, 96, 193 | 42, 46, 110 | | 200, 238, 250 | 194, 198, 244 | | 2.62 |
| 32 | 256 | nobody | 114, 116, 120 | 101, 110, 117 | | | | | |
| 32 | 256 | one | 53 to 62 | 36 to 45 | 60, 62, 66 | 132 to 191 | 518, 538, 563 | 208, 218, 235 | 2.57 |
| 32 | 1,024 | one | 109, 118, 120 | 79, 80, 107 | | | | | |
| 256 | 2,048 | one | 101, 108, 114 | 59, 72, 75 | | | | | |
| 256 | 8,192 | one | 194, 201, 217 | 139, 154, 166 | | | | | |
| 264 | 8,192 | one | 88, 101, 151 | 59, 65, 71 | | 847 | | | 8.4, on one run |
| 272 | 8,192 | one | 166 (397fc28) | 60 | | | | | |

The peers' settings come from a [search](../benchmarks/results/machines/tuning.jsonl) on 32 machines, which left out MPICH with several ranks a core. On 256, one other algorithm was
tried for each, and was worse. The fixed grid was tuned by hand. On [32 other machines](../benchmarks/results/machines/speed-32-again.jsonl) with eight ranks each, the library took 33 to 37 and the grid 24 to 37.
The 264 were faster machines than the 256, so the two do not show a gain. **Their ratios lack Gloo,** which had been the best
peer with nobody late: its connections from each machine to all others overwhelmed that network. The failed run ended in an explicit error, for one path that, by its timing, stayed dead for 17 s.
Two runs of older code on 271 and 272 failed too: a false alarm, since fixed, and a machine that had lost its links.

| goal | result | |
|---|---|---|
| one late: twice the best peer | 2.07 on 32, 3.17 on 256, 2.62 on 264 | met |
| nobody late: 1.7 times | 1.38 and 1.53; 2.41 on 264, without Gloo | **missed** |
| one late: 1.2 times our fixed schedule | 0.80, 0.62 and 0.61: the fixed grid wins | **missed** |
| at most twice the time on 1,000 machines as on 32 | 1.6 to 2.0 times on 256, and 1.2 to 1.6 on 264 | not run |
| 8,192 ranks ready within 30 s | 2.4 s on 256, 1.6 on 264 | met there |
| no machine connected to every other | at most 164 sockets on 256; above that usually under 190, but 299 to 404 in three runs | met on 256; not shown beyond, as a peer takes one or two |

**The bottleneck** is the processor time of the tunnel, for which a machine is frozen for part of every 100 ms; among 256 machines a byte cost 1.6 times as much as among 32.
After the last arrival every node must still receive a vector, in any schedule, and our commit then waits for the slowest of them
([journal](slow-networks.md)). With one rank late, the worst run and machine had:

| machines x ranks | 32 x 1 | 32 x 8 | 256 x 1 | 256 x 8 | 256 x 32 | 264 x 1 | 264 x 31 |
|---|--:|--:|--:|--:|--:|--:|--:|
| p99 step, ms | 236 | 277 | 352 | 325 | 504 | 529 | 487 |
| the ranks' CPU a step, compute included, ms | 28 | 30 | 32 | 35 | 90 | 32 | 62 |
| their peak memory, with the benchmark's buffers, MiB | 87 | 247 | 88 | 231 | 1,401 | 92 | 1,609 |
| TCP sockets (two for a peer, at most) | 79 | 106 | 119 | 128 | 164 | 302 | 181 |

**Faults.** One job takes these in turn under the step's load, and shrinks after each. Seconds to the median and the last survivor's error, with no violation
of any promise in these runs ([raw](../benchmarks/results/machines/faults.jsonl)). Pauses of 0.3 s and a cut of 0.2 s gave no error.

| | 256 ranks on 32 | 2,048 on 256 | 8,192 on 256 | 8,192 on 264 |
|---|--:|--:|--:|--:|
| a rank killed | 0.17 / 0.33 | 0.14 / 0.26 | 0.33 / 0.63 | 0.28 / 0.43 |
| a rank paused for 4 s | 0.84 / 0.92 | 0.74 / 0.81 | 1.01 / 1.31 | 0.98 / 1.21 |
| a witness's machine paused | 1.13 / 1.21 | 1.07 / 1.10 | 1.10 / 1.35 | 1.11 / 1.29 |
| all its ranks killed | 1.15 / 1.23 | 1.12 / 1.21 | 1.12 / 1.47 | 1.12 / 1.44 |
| a machine cut off | 1.14 / 1.57 | 1.13 / 1.60 | 1.09 / 1.67 | 1.10 / 1.62 |
| a split, 60 to 40 | 1.08 / 1.59 | 1.06 / 1.62 | 1.12 / **1.89** | 1.06 / 1.68 |

Recovery has [changed since](recovery.md#a-lost-node-is-not-waited-for). On 32 machines (34b00ff) the three faults of a whole machine then took 0.70 to 0.81 s to the
median survivor, and the slowest error of all 1.60 s. **That code has not run on more machines:** 256 could not be had again.

Four earlier runs had false alarms, and one had errors after up to 8.35 s at 8,192 ranks; the [journal](many-machines.md#what-32-and-256-machines-broke) has the causes
and the fixes. Since then, added delay, jitter, loss, reordering and a capped link have given no error on 32 or 256 machines.
The first run on 272 had two more false alarms, from paths that stopped for seconds; since [their fix](cold-paths.md), **a job of over 256 nodes reports a cut that isolates nobody after 17 s.**
At [an MTU of 1,500](../benchmarks/results/machines/mtu-1500.jsonl), 8 machines under those conditions had one false alarm too. After [its fix](bypass.md#since-then) they had none, and every error came within 1.6 s.
In [half an hour](../benchmarks/results/machines/soak.jsonl) on 32 machines there was no error. Memory was nearly flat: the machines' mean over each three minutes stayed between
116 and 139 MiB, highest at the end, and one machine reached 206. A second half hour (4529599) had no error either, and the fullest machine went from 146 to 129 MiB; none grew by 10.

### Real: 8 nodes of 2 ranks on links shaped to 1 Gb/s

`benchmarks/compare.py links`, every rival tuned, commit d3a6cce, a quiet machine. Exposed ms of three alternated runs; one vector takes 33.6 on
the wire ([journal](pacing.md)).

| | nobody late | one rank late by 2.4 wire times | and bursts (`karsvik`) |
|---|---|---|---|
| Latecomer | 58.1, 58.1, 58.2 | **35.6, 35.6, 35.9** | 46.3, 49.1, 50.6 |
| the best fixed schedule | **53.9, 54.0, 54.1** | 41.7, 41.7, 41.9 | 48.1, 48.6, 48.8 |
| the baseline commit | 70.0, 70.1, 70.3 | 53.9, 54.2, 54.8 | 62.7, 63.3, 63.3 |
| Open MPI | 65.4, 65.5, 66.0 | 54.0, 54.2, 54.4 | not run |
| MPICH | 62.8, 62.8, 62.8 | 54.6, 54.7, 55.2 | not run |
| Gloo | 75.6, 75.7, 77.0 | 68.7, 69.6, 69.6 | not run |

| goal | result | |
|---|---|---|
| one late: 1.5 times the better MPI | 1.52 | met |
| one late: 1.25 times the best fixed schedule | 1.17 | **missed** |
| nobody late: no slower than either | 7% faster than MPICH, 8% slower than fixed | **half missed** |
| pacing cuts the p99 of a second communicator's small sums to a third | from 21.8 ms to 9.9; at 4 Gb/s, from 11.4 to 10.9 | **missed** |

### Real: one 32-core virtual machine

16 ranks on one node against tuned MPIs, median us after the last arrival. The two figures are two quiet machines, the second at
commit a285220 ([journal](within-a-node.md)).

| | private buffers | library buffers | the better MPI |
|---|--:|--:|--:|
| 4 MiB, no skew | 3,311, 3,930 | 1,377, 1,347 | 5,009, 5,088 |
| 4 MiB, one rank late | 1,771, 2,282 | 285, 292 | 4,775, 4,128 |
| 8 bytes | 5.1, 4.5 | 4.9, 4.9 | **2.8, 2.5** |

With the [MPI shim](../docs/mpi.md) preloaded, the step's exposed time is 1.2 to 1.3 times less than the better tuned MPI's with nobody late, 1.6 with a rank
400 us late and 2.2 to 2.3 with one 3 ms late; the goals of 1.8 and 2.3 are **missed**. LAMMPS runs 1.3 times faster than on untuned Open MPI if it sums 4 MB in
every step, and as before if not ([journal](mpi-shim.md#speed)).

The whole step as four nodes over loopback, on 16 cores; exposed us:

| | nobody late | one rank 4 ms late |
|---|---|---|
| the baseline commit | 8,312, 8,610, 8,924 | 5,924, 5,973, 6,007 |
| 950abc0 | 6,996, 7,045, 7,436 | 4,233, 4,897, 4,923 |

## 32 and 128 machines, at a104a17

Two-core virtual machines with two ranks each, over TCP at 1 to 2 Gb/s. Compute takes 5 ms, and a late rank is 64 ms late.
The other libraries were tuned on 32 machines, where Open MPI did best with blocking calls when nobody was late.
Communication in ms on 32 / 128 machines, with private buffers, as the median
of three runs ([raw](../benchmarks/results/machines/two-core.jsonl)):

| | nobody late | one rank late | always the same one |
|---|--:|--:|--:|
| **Latecomer, agreed** | **59 / 85** | **40 / 65** | **38 / 56** |
| Open MPI | 201 / 283 | 117 / 170 | 130 / 175 |
| MPICH | 191 / 253 | 137 / 176 | 127 / 168 |
| Gloo | 127 / 180 | 107 / 151 | 114 / 140 |
| Latecomer, agreed, library buffers | 57 / 85 | 36 / 67 | 37 / 56 |
| Latecomer, local | 55 / 83 | 41 / 52 | 28 / 40 |
| fixed | 55 / 66 | 39 / 49 | 44 / 51 |

The cores carry the packets here, and an agreed step waits for the slowest machine
([more](what-limits-the-real-step.md)). So we clearly beat fixed only with local completion, when the same rank is
always late. The last two rows count background work against the step, and one run of fixed failed.
Another cluster was 1.5 times quicker for every library.

With one rank late on 128 machines, the worst run had:

| | Latecomer | Open MPI | MPICH | Gloo |
|---|--:|--:|--:|--:|
| 99th percentile of the whole step, ms | 240 | 417 | 382 | 595 |
| CPU time a machine and step, ms | 38 | 427 | 412 | 42 |
| memory a machine, MiB | 68 | 51 | 45 | 59 |

**Failures.** With 1,024 ranks on 128 machines, every survivor had its error within 0.1 s of a kill, 0.9 s of a pause and
1.7 s of a cut. Getting all ranks back cost another 0.3 to 1.4 s, and no promise was broken
([raw](../benchmarks/results/machines/two-core-faults-and-rejoins.jsonl)). Added delay, 1% loss and a capped link caused no error.

## Real: 270 machines and 8,192 ranks

One-core virtual machines, private buffers, and one rank 96 ms late. Communication in ms, as the median of three runs
([raw](../benchmarks/results/machines/one-core.jsonl)):

| machines | ranks | agreed | local | fixed | Open MPI |
|--:|--:|--:|--:|--:|--:|
| 32 | 32 | 59 | | 76 | |
| 270 | 270 | 95 | 96 | 102 | |
| 270 | 8,192 | 242 | 296 | 256, and two runs failed | 930 |

With 8,192 ranks, 30 share each core, and compute takes 60 ms. Local and fixed count background work against the step.
Open MPI kept its settings from 32 machines. Every survivor of a kill, pause or cut had its error within 1.9 s
([raw](../benchmarks/results/machines/one-core-faults.jsonl)).

On 32 two-core machines, an earlier build led at every size: 6 ms against 11 for 8 bytes, 12 against 18 for 32 KiB, and 24 against 59 for
1 MiB ([raw](../benchmarks/results/machines/two-core-sizes.jsonl)).

Only earlier builds have run [on 128 machines, or LAMMPS on 32](capped-links-measured.md).

## Single sums and programs, as published at 5c64cc6c

### Real: single sums

Blocking, agreed sums on private buffers, with 16 ranks on one 32-core virtual machine. Its nodes talk over loopback, the
fastest TCP there is. Time in us after the last arrival, for Latecomer / the better tuned MPI,
as the median of three runs of `benchmarks/loopback.py`:

| nodes | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB |
|--:|--:|--:|--:|--:|--:|
| 1 | 2.1 / 2.7 | 4.2 / 3.8 | 13 / 12 | 38 / 62 | 124 / 362 |
| 2 | 24 / 25 | 29 / 23 | 45 / 63 | 107 / 120 | 433 / 447 |
| 4 | 63 / 44 | 73 / 40 | 113 / 71 | 216 / 162 | 631 / 425 |
| 8 | 72 / 57 | 96 / 56 | 169 / 74 | 273 / 170 | 958 / 470 |

The whole step in blocking calls, on 4 nodes of 8 ranks with nobody late, takes 7.7 ms (7.7 to 8.3). The best of four blocking algorithms of Open MPI 4.1 takes 12.0 (11.5 to 12.6).

### Real programs

Debian's builds with 16 ranks on that machine, making blocking calls on private buffers. Seconds with
[the MPI shim](../docs/mpi.md) / on Open MPI with its defaults, as the median of five runs in turn ([raw](../benchmarks/results/whole-programs.jsonl)).
The last row has three runs, and the best of four algorithms for Open MPI. Differences under 5% are noise.

| program | 1 node | 4 nodes |
|---|--:|--:|
| LAMMPS, rigid bodies | 1.37 / 1.58 | 3.15 / 2.89 |
| LAMMPS, a peptide with Ewald sums | 0.89 / 0.95 | 1.27 / 1.17 |
| GROMACS, water with PME | 2.32 / 2.46 | 2.66 / 2.62 |
| CP2K, 32 waters | 0.89 / 0.82 | 1.22 / 1.11 |
| LAMMPS, rigid bodies with a 2 MB sum | 2.91 / 3.23 | 2.74 / 2.89 |

With the shim, two of CP2K's five runs took about 0.3 s longer still.

## What each mechanism was worth

Modelled ([raw](../benchmarks/results/modelled-mechanisms.csv)). **The table is from before stripes and relaying.** Since then, at 8,192 ranks, `karsvik` takes [10% longer without `stripes`](stripes.md), and [2.9% without `joining-at-root`](relaying.md).
A late scalar over TCP takes [17 to 25% longer without `straight-reports`](one-tree.md).

| Without | `karsvik` | The job that misses it most | |
|---|--:|--:|---|
| `early-folds` | 11% | 12% | always the same rank late |
| `sums-ahead` | 11% | 11% | `karsvik` |
| `joining-at-root` | 2.9% | 2.9% | `karsvik`, here with 8,192 ranks |
| `late-relief` | 0.7% | 4.3% | TCP, one rank late |
| `slow-relief` | | 6.3% | one slow link. On real machines, 76 to 90 ms of communication became 115 to 134. |
| `straggler-as-root` | | 22% | TCP, the same rank late, local completion |
| `straggler-claims` | | 2.8% | TCP, 32 ranks, one rank late, private buffers. On one real machine it saves [about 4% of the communication](claiming-the-root.md). |
| `straight-reports` | 0.4% | 1.9% | the same rank late, local completion |
| `merged-messages` | 1.3% | 7.1% | nobody late, mostly zeros |
| `direct-folds` | | 3.8% | TCP, nobody late, private buffers |
| `truncation` | none | 17% | TCP, wide data |
| `zero-packing` | | 14% | TCP, sparse data, one rank a node |
| `slow-link-packing` | | 4.4% | links capped at 400 Mb/s |

## The model against earlier builds

Errors are of the exposed time.

### Shaped links

We ran the library and four fixed schedules on the workloads `calm`, `one-late`, `bursts` and `karsvik`, with library buffers and agreed completion.
A pair of schedules counts for the ranking if they differ by more than their runs do among themselves.

| Links | Nodes x ranks | Median error | Worst | Median error of the mean step | Pairs ranked rightly |
|---|---|--:|--:|--:|--:|
| [1 Gb/s](../benchmarks/validation/results/5x2-1gbit/predicted.md) | 5 x 2 | 5.1% | 14% | 2.2% | 32 of 32 |
| [2 Gb/s](../benchmarks/validation/results/8x1-2gbit/predicted.md) | 8 x 1 | 5.3% | 17% | 3.1% | 34 of 34 |
| [4 Gb/s](../benchmarks/validation/results/4x3-4gbit/predicted.md) | 4 x 3 | 3.7% | 20% | 1.9% | 22 of 22 |

Of the 60 cases, 43 are within 10%.

### The rig

Exposed us on 3 nodes of 4 ranks, as the median of [five runs](../benchmarks/rig/results/6-3x4) / the prediction:

| | Library | Fixed grid | Fixed grid, exact and agreed |
|---|--:|--:|--:|
| `calm` | 2,074 / 1,999 | 1,882 / 1,905 | 2,106 / 2,026 |
| `one-late` | 1,265 / 981 | 1,243 / 1,502 | 1,573 / 1,795 |
| `karsvik` | 1,202 / 991 | 1,198 / 1,505 | 1,581 / 1,796 |

Five of the nine are within 15%. **With a late rank, the library's exposed time is really 20 to 24% below the agreed grid's, and level with the plain grid's.**
The model says 45% and 35%, so take a modelled gain for an upper bound. These nodes run one engine each. [The journal](rig.md) has the earlier tries, and what we know of the errors.

With today's plan, and also with stripes on nodes of 7 ranks, the library is [still level with the plain grid](a-plan-for-real-costs.md#measured-afterwards).
Those predictions used costs that were measured on a busy host, and were all too slow, by 12 to 88%.

### Virtual machines

These machines have two cores and two ranks each. Their traffic goes through a tunnel that runs on the same cores, so speeds vary between runs, and between machines by up to a factor of two.
The step has private buffers, a vector of 4 MiB and 5 ms of compute. A late rank is 64 ms late.

We calibrated 32 machines, committed [the predictions](../benchmarks/validation/results/two-core), and only then started [the runs](../benchmarks/results/machines/two-core.jsonl).
The 128 include those 32. The runs on 32 used other machines of the same cluster. Each cell is the exposed time in ms, as the median of three runs / the prediction:

| Machines | Late rank | Agreed | Local completion | Fixed grid | Fixed grid, rows of 16 |
|---|---|--:|--:|--:|--:|
| 32 | none | 59 / 62 | 55 / 61 | 55 / 47 | |
| 32 | a different one each step | 40 / 38 | 41 / 41 | 39 / 38 | |
| 32 | always the same | 38 / 35 | 28 / 20 | 44 / 32 | |
| 128 | none | 85 / 62 | 83 / 58 | 74 / 51 | 66 / 52 (two runs) |
| 128 | a different one each step | 65 / 43 | 52 / 41 | 49 / 40 | 49 / 40 |
| 128 | always the same | 56 / 40 | 40 / 20 | 51 / 36 | 52 / 39 |

**Every prediction for 128 machines is too fast,** by 17 to 49%. From 32 machines to 128, real exposed times grew by 17 to 63%, and modelled ones by at most 14%.
At both sizes the 99th percentile of the step is about a third too low. So expect the model to put designs in the right order, and to understate what more machines cost.

We did the same on one-core machines, with a rank 96 ms late. [These predictions](../benchmarks/validation/results/one-core-270) were committed while the runs were under way, but before we saw any result.

| Machines | Ranks | Late rank | Agreed | Local completion | Fixed grid |
|---|--:|---|--:|--:|--:|
| 32 | 32 | none | 96 / 111 | | 98 / 107 |
| 32 | 32 | a different one each step | 59 / 52 | | 76 / 64 |
| 270 | 270 | none | 154 / 130 | 143 / 121 | 147 / 118 |
| 270 | 270 | a different one each step | 95 / 62 | 96 / 73 | 102 / 69 |
| 270 | 8,192 | a different one each step | 242 / 103 | 296 / 182 | 256 (one run; two failed) / 147 |

### Capped links

We calibrated 32 machines with and without the cap, added its [hidden queue](../machines/capped-400m.toml) by hand, and committed [the predictions](../benchmarks/validation/results/capped) before [the runs](capped-links-measured.md), which were on other machines.
We had seen rehearsals of those runs by then. The one slow link is modelled as other traffic. Each cell is the exposed time in ms, real / predicted:

| machines | links | Latecomer | error | `grid-agreed` | error |
|---|---|--:|--:|--:|--:|
| 32, alone | one at 600 Mbit/s | 83 / 74 | -11% | 120 / 115 | -4% |
| 32, alone | all at 400 Mbit/s | 184 / 170 | -8% | 182 / 171 | -6% |
| 32, alone | all at 400, one rank 240 ms late | 133 / 116 | -12% | 169 / 166 | -2% |
| 32, crowded | one at 600 Mbit/s | 117 / 74 | -37% | 145 / 115 | -21% |
| 32, crowded | all at 400 Mbit/s | 219 / 170 | -22% | 223 / 171 | -23% |
| 32, crowded | all at 400, one rank 240 ms late | 164 / 116 | -29% | 180 / 166 | -8% |
| 128, crowded | one at 600 Mbit/s | 241 / 78 | -68% | 305 / 118 | -61% |
| 128, crowded | all at 400 Mbit/s | 377 / 180 | -52% | 401 / 177 | -56% |
| 128, crowded | all at 400, one rank 240 ms late | 230 / 122 | -47% | 244 / 170 | -30% |

The model holds while the links are the limit. On the crowded machines they were not, and it knows nothing of that. A rehearsal on 128 that were not crowded took 113, 195 and 153 ms.

## The modelled step, by an earlier table

With [an earlier table](the-final-figures.md#the-modelled-step), by which `karsvik` takes 1,808 us, its 99th percentile over 200 steps is 2,024, and its mean with 65,536 ranks 1,946.

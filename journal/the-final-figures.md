# The final figures

**Outcome.** On 4 and 16 nodes the step's communication is a tenth to two fifths below c2d6a585's, and on one node it is level. **On 16 nodes we do not lead:** MPICH 5, which we had left out, is as quick.
Slow links and shared cores have lost nothing. [The goals](missed-goals.md) are mostly missed.

All runs had 32 cores of a virtual EPYC (family 25, model 1), on seven fresh machines, with commits from 5c64cc6c to 536445ee. Only fixes lie between those. No run that ended failed or gave a wrong result, but for two of a peer's.
*Waiting* is how long the host kept our cores from running, summed over them.

## The real step

`benchmarks/compare.py fast --steps 60 --repeats 1 --also ...`, with a new seed for each round, only the nonblocking peers, and two more contenders of ours. [Every run](../benchmarks/results/fast-step.csv) has its round's waiting. Medians in ms:

| series | nodes | late | new | c2d6a585 | 926eb2f | new, library buffers | c2d6a585, likewise | best peer | peer / new |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| last | 1 | nobody | 5.1 | 5.3 | 8.4 | 2.2 | 5.2 | 8.7 | 1.70 |
| last | 1 | one | 2.0 | 3.2 | 4.4 | 0.5 | 0.5 | 6.3 | 3.18 |
| last | 4 | nobody | 8.0 | 8.8 | 16.4 | 4.0 | 6.4 | 11.0 | 1.39 |
| last | 4 | one | 5.8 | 9.0 | 15.7 | 2.9 | 4.8 | 8.7 | 1.51 |
| last | 16 | nobody | 15.1 | 23.7 | 63.0 | 15.0 | 16.3 | 14.3 | 0.95 |
| last | 16 | one | 10.3 | 17.7 | 53.8 | 7.1 | 12.7 | 9.8 | 0.95 |
| first | 1 | nobody | 6.2 | 5.8 | 9.7 | 2.3 | 2.5 | 9.8 | 1.58 |
| first | 1 | one | 2.5 | 2.4 | 5.4 | 0.6 | 0.6 | 7.6 | 3.06 |
| first | 4 | nobody | 8.2 | 10.7 | 17.8 | 4.5 | 6.5 | 12.6 | 1.54 |
| first | 4 | one | 4.1 | 5.9 | 13.4 | 1.8 | 3.6 | 7.5 | 1.84 |
| first | 16 | nobody | 13.3 | 20.4 | 58.9 | 9.5 | 16.9 | 14.9 | 1.12 |
| first | 16 | one | 10.8 | 17.1 | 55.5 | 7.5 | 12.8 | 12.2 | 1.13 |

- The first series had eight rounds, beside Open MPI only. **We had guessed that no other peer mattered,** since MPICH 5 and UCC had once won no row.
  To check that, we played the other 14 settings once, for 20 steps. On 16 nodes, nonblocking MPICH 5 took 11.4 and 8.3 ms, where we took 17.6 and 8.5. No blocking setting was under 13.2 and 11.8. Two runs of Open MPI 5's `han` failed.
- So the last series has five rounds with MPICH 5 and UCC, and **was the published one until [a later series](waste-in-the-real-step.md#the-published-series), though its host was busier** and most of its leads are lower. It waited for 54 to 580 s a round. The first round ran out of time before its last row.
- c2d6a585's 3.2 ms on one node had two disturbed runs. The first series shows no gain there, and with nobody late a median that is 7% worse, within the runs' spread.
- Only two rounds were undisturbed, 61107 and 61108. They took 4.5, 2.1, 7.0, 3.6, 11.8 and 8.4 ms, which is 1.7 to 2.4 times the roofline.

**The roofline.** Six runs of `benchmarks/roofline.py`, in ms for 4 MiB. The published limits are the medians of theirs.

| a pass, by 32 cores at once | sending and receiving, likewise | a copy, by one core |
|---|---|---|
| 1.18; 1.16; 1.34; 0.93; 1.05; 1.21 | 3.87; 4.25; 4.48; 4.00; 4.91; 4.58 | 0.48; 0.29; 0.44; 0.47; 0.40; 0.22 |

Our first version charged two plain copies and a read, and gave 7.7 to 8.9 ms on one node, which the library beats. With 32 cores at it, such a copy takes 3.5 ms, since memory is the limit and it first reads what it overwrites.
So the roofline counts passes. Staged private buffers need four, or 4.7 ms, and that is what one node takes. Only a design that stages within the cache could come nearer to two.

## Slow links and shared cores, beside c2d6a585

`scripts/shaped_lab.py`'s namespaces, private buffers, 5 ms of compute, 15 to 60 steps, seeds from 61101, old and new in changing order. Exposed ms:

| nodes x ranks | | c2d6a585 | new | medians |
|---|---|---|---|--:|
| 8 x 2 | 1 Gb/s | 59.1; 59.5; 59.1 | 59.6; 59.7; 60.3 | +1.0% |
| 8 x 2 | the same, one 80 ms late | 36.6; 46.0; 36.5 | 36.2; 36.3; 36.6 | -0.8% |
| 8 x 2 | hidden cap of 400 Mbit/s | 145.3; 144.5; 146.7 | 144.8; 144.1; 143.9 | -0.8% |
| 8 x 2 | the same, one 240 ms late | 87.5; 88.3; 87.8 | 87.3; 89.2; 88.3 | +0.6% |
| 8 x 2 | 2 Gb/s, one at 600 Mbit/s | 65.5; 66.0; 65.4 | 67.6; 66.0; 65.7 | +0.8% |
| 1 x 32 | one core, one 4 ms late | 41.9; 42.6; 45.0; 44.8; 43.8; 44.3; 45.0; 45.6 | 41.1; 47.5; 39.6; 42.2; 41.5; 41.5; 38.6; 39.2 | -7% |
| 4 x 8 | four cores, one 4 ms late | 18.3; 15.3; 21.5 | 15.8; 14.0; 18.7 | -14% |
| 16 x 2 | eight cores | 38.6; 40.0; 40.5; 48.5; 48.0; 46.1; 46.0; 50.7 | 25.6; 31.5; 48.3; 36.8; 42.4; 40.0; 39.1; 43.1 | -14% |
| 1 x 32 | one core, 8 bytes, us | 1,186; 1,133; 1,155 | 1,153; 1,133; 1,171 | 0% |
| 4 x 8 | four cores, 8 bytes, us | 577; 499; 510; 569; 747; 490; 675; 577 | 755; 482; 490; 713; 563; 731; 603; 551 | see below |
| 16 x 1 | no limit | 15.3; 20.7; 20.7 | 11.3; 12.0; 16.4 | -42% |
| 16 x 1 | the same, one 4 ms late | 11.1; 16.7; 18.9 | 8.3; 11.9; 11.5 | -31% |
| 8 x 1 | 1 Gb/s, one 80 ms late | 33.8; 33.7; 33.6 | 33.8; 33.7; 33.5 | 0% |
| 16 x 2 | no limit, one 4 ms late, 7 ms of compute | 18.0; 19.4; 19.0; 18.7; 19.1 | 12.2; 11.8; 13.8; 12.9; 14.1 | -32% |

Rows of shared cores in which a run had lost got five more. The short sum on four cores takes either about 500 us or about 750, with both builds. In 21 more runs each, the medians were 517 us for the old and 500 for the new.
The slow kind came in 6 of all 29 old runs and 10 of the new, which is too few to tell apart.

**Two links a node** (`--rails`, `calm`), as one / two:

| | exposed ms | ratio |
|---|---|--:|
| 4 x 1, 500 Mbit/s | 115.1 / 47.4; 120.5 / 50.9; 114.2 / 46.5 | 0.41 |
| 8 x 2, 1 Gb/s | 59.6 / 32.1; 59.5 / 32.0; 59.4 / 31.9 | 0.54 |
| 4 x 8, 2 Gb/s | 28.6 / 19.1; 29.3 / 20.2; 29.6 / 20.4 | 0.69 |

A ratio under 0.5 means that one link was not kept full. In the last row, 5 ms of the 32 ranks' copies do not shrink, but they explain only part of the gap.

**Restarts.** From the kill of one of three nodes of 128 ranks to the first step at full size: 1.07, 0.97 and 1.33 s. `launch.SparesInTime` took 3.21, 3.19 and 3.14 s, and 3.33, 3.33 and 3.34 for node 0.

## Each interface

`benchmarks/interfaces/run.py --seeds 61101 62102 63103`, in us:

| nodes | | 24 B | 1,384 B | 40,024 B | 728,072 B | 10,400,168 B |
|--:|---|--:|--:|--:|--:|--:|
| 1 | C | 3.6; 3.8; 3.8 | 9.9; 9.3; 13 | 26; 25; 30 | 231; 249; 269 | 6930; 7256; 7920 |
| 1 | Fortran | 3.9; 4.2; 5.4 | 9.2; 11; 16 | 27; 28; 33 | 243; 242; 260 | 7577; 7966; 7610 |
| 1 | shim | 3.7; 6.5; 5.6 | 8.6; 14; 15 | 26; 31; 31 | 247; 279; 273 | 7628; 8550; 7406 |
| 1 | Open MPI | 3.3; 5.4; 4.5 | 8.5; 11; 7.9 | 102; 115; 105 | 1026; 1211; 1040 | 21135; 21274; 24595 |
| 1 | Python | 41; 46; 39 | 41; 50; 42 | 60; 75; 64 | 241; 406; 301 | 7217; 8454; 7689 |
| 1 | mpi4py | 10.0; 13; 12 | 12; 17; 17 | 105; 112; 114 | 984; 1201; 1201 | 16341; 23738; 19812 |
| 1 | PyTorch | 61; 58; 58 | 62; 70; 64 | 80; 94; 86 | 347; 401; 292 | 7213; 7989; 8068 |
| 1 | Gloo | 3731; 4319; 3646 | 24673; 25791; 25113 | 24889; 26336; 25790 | 25850; 28859; 27829 | 50508; 54881; 46106 |
| 4 | C | 57; 57; 64 | 54; 62; 82 | 179; 202; 245 | 881; 968; 930 | 10428; 11485; 12353 |
| 4 | Fortran | 52; 65; 64 | 57; 73; 73 | 186; 262; 216 | 873; 906; 899 | 10273; 10798; 12621 |
| 4 | shim | 56; 60; 60 | 64; 78; 73 | 185; 261; 211 | 936; 1002; 849 | 12096; 11705; 12792 |
| 4 | Open MPI | 41; 39; 41 | 44; 41; 41 | 164; 155; 164 | 1330; 1259; 1191 | 24733; 22182; 27105 |
| 4 | Python | 103; 104; 106 | 116; 117; 115 | 281; 287; 262 | 1025; 984; 911 | 11935; 11700; 13315 |
| 4 | mpi4py | 64; 61; 58 | 60; 62; 51 | 191; 187; 163 | 1273; 1363; 1246 | 23284; 20517; 24540 |
| 4 | PyTorch | 127; 128; 139 | 151; 129; 146 | 341; 337; 331 | 929; 990; 972 | 11105; 11158; 11095 |
| 4 | Gloo | 3786; 3209; 3447 | 25098; 24880; 24407 | 25937; 25260; 25041 | 28504; 25366; 26330 | 48699; 49702; 45623 |

The worst gap is Python's short call, at 3.4 times mpi4py's. In a tight loop on one rank it takes 13 us, where the package [once added 4](python.md). A profile shows 61 calls of functions, and none with over an eighth of the time.
Most keep a call safe from signals, threads and the exit, so we left them.

## PyTorch

Each run of `ddp.py --steps 10`, in ms.

| nodes, cores | Gloo | tuned | Latecomer | 4 MB buckets | none |
|---|---|---|---|---|---|
| 1, 8 | 141; 128; 162 | 154; 161; 178 | 90; 116; 117 | 90; 116; 130 | 45; 69; 85 |
| 1, 16 | 150; 146; 147 | 132; 144; 133 | 89; 84; 96 | 84; 79; 92 | 52; 55; 60 |
| 8, 8 | 147; 174; 156 | 143; 187; 158 | 175; 188; 151 | 165; 197; 149 | 65; 74; 68 |
| 8, 16 | 137; 130; 141 | 132; 126; 139 | 122; 115; 128 | 99; 119; 127 | 42; 59; 50 |

For the third row we tried direct reads, pieces of 256 KiB and no pacing, with two nodes on two cores of a busy machine. None was ahead of Gloo in all of three jobs.

The three runs of `torch_sums.py --rounds 3` on 16 cores, in us, as median and range:

| | one node: Gloo | Latecomer | 8 emulated nodes: Gloo | Latecomer |
|---|--:|--:|--:|--:|
| 4 bytes | 893 (891-895) | 49 (44-70) | 937 (933-961) | 172 (162-183) |
| the same, with `async_op` | 893 (889-899) | 83 (67-93) | 907 (883-909) | 214 (187-214) |
| 64 KiB | 15,111 (14,695-15,839) | 67 (59-76) | 15,808 (15,297-16,037) | 574 (570-606) |
| 25 MiB | 61,873 (59,166-70,170) | 13,437 (11,752-16,436) | 59,601 (57,406-69,007) | 50,190 (49,616-55,714) |

## Single sums and programs

`loopback.py`, in us, as ours / the best peer's:

| nodes | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB |
|--:|---|---|---|---|---|
| 1 | 2.4; 2.4; 2.5 / 2.9; 2.8; 2.5 | 4.3; 4.8; 4.4 / 4.1; 4.0; 3.4 | 13; 13; 13 / 12; 12; 9.4 | 40; 35; 41 / 63; 70; 58 | 131; 122; 141 / 505; 387; 349 |
| 2 | 40; 31; 31 / 27; 29; 25 | 29; 37; 37 / 25; 22; 29 | 60; 57; 58 / 68; 58; 57 | 100; 125; 128 / 116; 108; 129 | 414; 485; 502 / 463; 405; 481 |
| 4 | 59; 57; 46 / 37; 39; 40 | 52; 66; 52 / 37; 35; 36 | 79; 104; 81 / 62; 61; 60 | 201; 196; 177 / 144; 150; 156 | 581; 587; 560 / 434; 435; 430 |
| 8 | 76; 62; 89 / 57; 49; 53 | 71; 86; 93 / 56; 44; 50 | 119; 169; 149 / 67; 65; 65 | 309; 290; 281 / 164; 178; 159 | 903; 833; 873 / 458; 475; 482 |

That script has no MPICH 5 or Open MPI 5, so the peers may be better still. `programs.py`, in s:

| | nodes | shim | Open MPI |
|---|--:|---|---|
| `lammps-rigid` | 1 | 1.24; 1.28; 1.25; 1.21; 1.22 | 1.47; 1.57; 1.59; 1.42; 1.35 |
| | 4 | 3.26; 2.76; 3.19; 2.99; 2.91 | 2.78; 2.68; 2.73; 2.69; 2.75 |
| `lammps-ewald` | 1 | 0.68; 0.70; 0.69; 0.69; 0.76 | 0.70; 0.69; 0.85; 0.68; 0.78 |
| | 4 | 1.00; 0.99; 1.12; 1.07; 0.99 | 0.86; 0.91; 0.89; 1.05; 0.95 |
| `gromacs-water` | 1 | 1.77; 1.79; 1.94; 1.74; 1.80 | 1.87; 1.91; 1.79; 1.91; 1.79 |
| | 4 | 2.24; 2.14; 2.09; 2.23; 2.13 | 2.03; 2.02; 2.01; 2.08; 2.05 |
| `cp2k-water` | 1 | 0.85; 0.98; 0.84; 0.78; 0.85 | 0.76; 0.85; 0.79; 0.77; 0.73 |
| | 4 | 1.32; 1.07; 1.05; 1.21; 1.26 | 1.01; 0.99; 1.03; 0.96; 1.09 |
| `lammps-rigid-2mb` | 1 | 3.08; 3.50; 2.87 | 3.03; 3.43; 3.14 |
| | 4 | 2.88; 3.87; 3.12 | 3.05; 3.00; 3.73 |

The blocking step on 4 nodes took 8.76, 8.88 and 8.49 ms. c2d6a585 took 12.80, 11.97 and 12.16, and Open MPI 4.1's ring 13.62, 12.77 and 13.98.

## The guide's moves

8 ranks, 200 steps, in ms. The example ended in the same state in every run. Why move 2 loses [was traced later](waste-in-the-real-step.md#why-mpi_alloc_mem-lost-on-one-node).

| | nobody late | one 3 ms late |
|---|---|---|
| Open MPI | 4.11; 4.71; 4.17; 4.20; 3.64 | 4.76; 3.25; 3.53; 4.17; 3.96 |
| the shim | 1.74; 1.71; 1.68; 1.60; 1.49 | 1.54; 1.37; 1.68; 1.50; 1.57 |
| move 1 | 1.49; 1.78; 2.06; 1.44; 1.53 | 0.82; 0.66; 1.04; 1.00; 0.99 |
| move 2 | 2.26; 2.09; 2.16; 2.27; 2.08 | 1.44; 1.42; 1.41; 1.35; 1.26 |
| move 3 | 1.02; 0.80; 1.03; 1.03; 0.93 | 0.32; 0.28; 0.28; 0.27; 0.28 |

## The rig

`check_model.py` with the default table of costs. The predictions were made just before the runs, and not committed first. Exposed us:

| | library | `grid` | `grid-agreed` |
|---|---|---|---|
| `calm` | 1,894; 2,039; 1,926 | 1,838; 1,940; 1,947 | 2,017; 2,050; 2,071 |
| `one-late` | 984; 1,004; 1,087 | 1,126; 1,273; 1,149 | 1,433; 1,396; 1,355 |
| `karsvik` | 1,102; 1,148; 1,020 | 1,264; 1,205; 1,199 | 1,512; 1,351; 1,412 |

## The table of costs, again

`engine_costs.py` on d41129a7 with seeds 61401 to 61403, and both fits of the same turns ([the table](../benchmarks/results/engine-costs-repeat.toml)). An end of a message, in us:

| | library | grid | grid-agreed | binomial | doubling | halving |
|---|---|---|---|---|---|---|
| without stale turns | 4.56; 4.06; 3.67 | 5.81; 3.81; 3.95 | 3.79; 3.79; 3.39 | 3.32; 2.97; 2.99 | 4.12; 3.79; 4.02 | 4.35; 4.36; 4.57 |
| with every turn | 6.29; 5.20; 4.81 | 7.55; 5.38; 5.34 | 5.12; 4.88; 4.72 | 4.65; 3.92; 4.06 | 5.74; 5.30; 5.64 | 6.44; 6.20; 6.68 |

The default's runs had 3.04 to 4.12. The cores waited for 121, 4 and 5 s, and in all three of the library's runs the script warned that the costs were too high.
To tell the code from the host, we then ran the default's code, b608b28f, and b9724bef in turn: 5.43 and 5.89 (672 s of waiting), 3.02 and 3.05, and 2.58 and 2.54.
**So it is the host, and the default stays.** We took neither the dearer table nor the cheapest run, and the manual shows the repeat beside the default.

## The modelled step

`karsvik` with seeds 61401 to 61403, in us. `benchmarks/results/modelled-targets.csv` at 0bf2be43 has the other workloads. Its 99th percentiles are of ten steps at most, so they are the longest step.

| table | library | fixed, grid of 64 KiB | `one-late`, library / fixed | `calm` |
|---|---|---|--:|--:|
| default | 1,806; 1,808; 1,801 | 1,847; 1,851; 1,856 | 1,761 / 1,839 | 1,708 / 1,603 |
| the repeat | 1,868; 1,874; 1,864 | 1,892; 1,888; 1,908 | 1,827 / 1,907 | 1,810 / 1,666 |
| the same, every turn | 1,927; 1,932; 1,938 | 1,932; 1,943; 1,938 | 1,908 / 1,926 | 1,900 / 1,711 |
| each of its runs, first seed | 1,954; 1,853; 1,807 | | | |

Fixed's other two plans were slower on `karsvik` with each table. With the default:

| | us |
|---|---|
| 200 steps: mean, 99th percentile, longest | 1,808; 2,024; 2,130 |
| local completion | 1,669; 1,676; 1,676 |
| in four parts; in eight | 1,871; 1,886; 1,893; and 3,169 |
| without `sums-ahead` | 1,813; 1,829; 1,823 |
| without `merged-messages`; `grid-agreed`; with none of our costs | 1,803; 2,011; 1,561 |
| 8,192 ranks, six steps, seeds 61301 to 61303 | 1,815; 1,813; 1,803 |
| 65,536, likewise | 1,945; 1,949; 1,943 |

**Sums ahead are now worth 1% of this step, where they were worth 11%,** and [early folds 1.5%](../docs/algorithms.md#what-each-is-worth) (seed 61503). `calm` is nearly as slow as `one-late`, so the cores' work sets the step and hides the lateness.

**1,048,576 ranks,** one run each. A first step, without warm-up, took 2,993 us, and the simulator 241 s and 45.0 GiB. After a node was killed in a job without a vector, all 1,048,568 survivors had their error within 977 ms, and none was in doubt.
That took 330 s and 56.6 GiB, so [the earlier try](a-million-ranks.md) had been stopped just short of its end. Both ran before 6919f9fd changed how ranks post to their node's board.

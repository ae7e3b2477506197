# Which calls the shim takes by default

**Decision.** The shim takes floating-point sums always, and other calls only where MPI is no faster. A table by call, size and span decides, so all ranks decide alike.

The shim used to take everything it could. On four emulated nodes that made Quantum ESPRESSO 53% slower, mostly through broadcasts of 792 bytes:
87 us where Open MPI took 23. A call that is taken ends in an agreement of all ranks, and MPI's broadcast waits for nobody.

## Options
- **Time both at run time and keep the faster.** Ranks would have to agree on each switch, and whether a call has the guarantees would change from
  run to run. Not built.
- **Sums only.** Simple, but it gives up a factor of three on large broadcasts within a node.
- **A table by call, size and whether the communicator spans nodes.** Chosen. All three are equal on every rank, and the third is known from the
  world's nodes, so a communicator whose calls are all passed on need not be set up. A barrier still sets one up, or the nonblocking sums after it
  would quietly stop being exact.

The user's setting fills in the same table, and ranks take its maximum at the start. So `auto` on one rank and `all` on another is still one choice.

## Measurements
`benchmarks/peers/shim_calls.cpp` on a quiet 32-core virtual machine, with the library of adaa056: real, private buffers, blocking calls back to back,
MPI and shim in alternate batches of one process. MPI's us, then the shim's; the median of five batches. The size is the whole vector's. The MPIs
chose their own algorithms, with malloc keeping its memory. Reductions other than the sum are maxima of ints.

| 16 ranks, one node, Open MPI | 128 B | 1 KiB | 4 KiB | 16 KiB | 64 KiB | 256 KiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| sum | 3.9/3.1 | 8.1/7.3 | 17/14 | 78/21 | 196/48 | 579/160 | 8543/3072 |
| allreduce | 3.9/3.3 | 8.0/6.7 | 17/19 | 82/25 | 196/50 | 585/168 | 8445/2899 |
| reduce | 4.1/3.1 | 4.7/6.3 | 23/14 | 37/22 | 87/49 | 306/153 | 7443/2189 |
| reduce-scatter-block | 3.9/3.2 | 4.7/6.6 | 9.2/14 | 45/22 | 128/48 | 406/149 | 4186/1904 |
| broadcast | 1.3/2.1 | 2.4/2.3 | 16/7.1 | 28/11 | 80/22 | 301/57 | 3974/1376 |
| allgather | 3.0/2.0 | 4.1/2.5 | 6.6/7.9 | 31/11 | 79/19 | 222/54 | 3102/1382 |
| neighbours in a ring | 1.5/14 | 3.1/16 | 4.3/16 | 16/29 | 26/75 | 65/250 | 1878/4006 |
| barrier | 2.5/1.6 | | | | | | |

MPICH, and 4 and 8 ranks, look alike. The closest cases, all with 4 ranks on MPICH, set the limits: a broadcast is 3.4/5.4 at 4 KiB and 10/10 at 16,
an allgather 7.5/7.8 at 16 KiB (4 a rank), and a reduce-scatter 35/34 at 64 KiB (16 a rank). A reduce wins from 4 KiB, but is taken from 16: below
that MPI may let the other ranks go on at once, which calls back to back do not show. The worst allreduce was the 17/19 above (20/18 when repeated).
Nothing under 128 bytes was timed, nor two ranks.

| 16 ranks, four nodes, Open MPI | 128 B | 1 KiB | 4 KiB | 16 KiB | 64 KiB | 256 KiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| sum | 56/128 | 58/122 | 115/138 | 185/330 | 327/510 | 833/848 | 10666/8363 |
| allreduce | 58/111 | 61/114 | 115/134 | 182/357 | 293/496 | 766/944 | 9626/10556 |
| reduce | 52/94 | 54/109 | 65/152 | 81/248 | 262/380 | 548/773 | 8293/7162 |
| reduce-scatter-block | 94/117 | 53/120 | 60/143 | 73/266 | 128/353 | 453/633 | 6859/7522 |
| broadcast | 36/96 | 39/100 | 44/111 | 60/220 | 221/293 | 538/527 | 5413/6966 |
| allgather | 52/101 | 53/104 | 62/126 | 72/212 | 132/308 | 456/492 | 4305/6370 |
| neighbours in a ring | 23/189 | 25/174 | 27/192 | 39/190 | 62/252 | 216/513 | 2828/7435 |
| barrier | 58/103 | | | | | | |

We had guessed that allreduces of a megabyte would win between nodes. On two nodes they do (4 MiB: 9185/6771), and against MPICH nearly all do, but on
four they lose, and on eight more so (9951/13825). So nothing but sums is taken between nodes. That is the cautious side: loopback is the fastest TCP
there is, no rank was late, and on slow links large calls may well gain. These tables precede merged messages and the long starting pieces.

**Sums between nodes still do harm:** up to 2.3 times Open MPI's time on four nodes, and 2.9 on eight (1 KiB: 81/233, on a disturbed host). No table
can fix that, since exact sums are what the shim is for.

## Real programs
From `benchmarks/programs.py` at 575d0a8:
real runs of Debian's builds on a quiet 32-core virtual machine, 16 ranks, untuned Open MPI, the shim's default choice. Nodes are emulated, over
loopback. Seconds: the median and range of four alternated runs for LAMMPS, and three for the others, which is too few to tell 5%.

| Program | Nodes | Plain | With the shim | Time |
|---|--:|--:|--:|--:|
| LAMMPS, `in.rigid.tnr` | 1 | 1.68 (1.61 - 1.76) | 1.38 (1.34 - 1.44) | -18% |
| | 4 | 3.24 (3.09 - 3.35) | 3.80 (3.68 - 4.25) | **+18%** |
| the same, replicated 3 x 3 x 3 | 4 | 3.36 (2.94 - 3.63) | 3.24 (3.08 - 3.41) | -3% |
| LAMMPS, `peptide` with Ewald | 1 | 0.81 (0.73 - 0.88) | 0.80 (0.78 - 0.82) | -1% |
| | 4 | 1.02 (0.91 - 1.07) | 1.13 (1.04 - 1.19) | **+11%** |
| CP2K, 32 waters with Ewald | 4 | 1.18 (1.15 - 1.28) | 1.39 (1.17 - 1.40) | **+17%** |
| Quantum ESPRESSO, 64 Si atoms | 1 | 2.28 (2.23 - 2.49) | 2.55 (2.27 - 2.72) | **+12%** |

**"None more than 5% slower" is missed,** and the replicated rigid bodies gain 3%, within noise,
where 5% was the goal. Two rows ran into the time that we had allowed, and that of Quantum ESPRESSO on four nodes, the case that started all this, ran
but was lost in a truncated log. Debian's CP2K has no `Fayalite-FIST`, so the script uses its classical water.

**The broadcasts were not the only cause.** On a busy machine, 3 ranks as two nodes, Quantum ESPRESSO took 18.1 s (17.8 - 18.7) with the shim and 7.4
(6.9 - 8.9) plain, although only 283 sums a rank were taken. We first put that down to noise, then to ranks that spin. But its own timers showed pure
arithmetic taking 2.5 times as long. `xgetbv` gave the reason: at 575d0a8 a sum returns with the upper halves of the vector registers in use, which slows
the program's SSE code (here Debian's BLAS) from then on. A `vzeroupper` after each allreduce brought two iterations from 4.35 s to 2.40, where plain
takes 1.8 to 2.0 (single runs). Every call of the C API that succeeds now ends with one: 4.53 s before, 1.76 after. We have not found which kernel leaves them so.
The test caught it with 3 ranks on two nodes and never with 4, so whether the guide's table for 16 ranks includes any of this is open.

## New calls and types
- **Fortran's pairs** have an index of the value's type. A float's bits could pass as our 32-bit index, but a double's cannot, and rounding it would
  break programs that pack two numbers into it. So the library got two types. They reuse the merge of the others, with the index as an ordered key.
- **`MPI_Reduce_scatter`** with equal counts is the library's. Padding unequal ones to the longest could multiply the vector by the number of ranks, so
  they are an allreduce of which each rank keeps its block. That is exact, but not meant to be fast, and was not timed: by default it takes only sums.
- **The collectives that we lack** (gather, scatter, all-to-all, scan) are intercepted only to be counted, so that the summary shows all that a program calls.

## Allgatherv
In the shim alone it could be an allgather of padded blocks, a broadcast from each rank, or a bitwise or of vectors that are mostly zero. Each moves more than MPI does, so the
library got `lc_allgatherv`. Its call carries only the total and a hash of the counts, which keeps its size fixed and still finds ranks that disagree. Each rank tells its
own node where its block lies. Other nodes do not know that, so every node contributes to every piece, with zeros where it has nothing.

Real, on 16 cores set aside on a shared 32-core virtual machine, private buffers, one run of `shim_calls`. MPI's us, then the shim's. The last rank's block is nearly three times the first's.

| Whole vector | 1 KiB | 4 KiB | 16 KiB | 64 KiB | 256 KiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|
| 16 ranks, Open MPI | 7.1/12 | 13/11 | 30/18 | 67/36 | 147/57 | 2382/881 |
| 16 ranks, MPICH | 7.6/8.7 | 7.9/11 | 21/17 | 56/32 | 150/59 | 2520/898 |
| 8 ranks, MPICH | 4.9/5.8 | 5.7/7.1 | 14/12 | 40/17 | 103/42 | 2053/930 |
| 4 ranks, Open MPI | 3.8/6.0 | 5.6/7.4 | 24/11 | 42/18 | 105/51 | 1654/955 |
| 4 ranks, MPICH | 3.1/4.4 | 3.9/6.3 | 11/9.2 | 30/18 | 82/50 | 1643/824 |
| 16 ranks on four nodes, Open MPI | 90/103 | 77/99 | 80/225 | 109/273 | 316/569 | 3177/6619 |

So it is taken within a node from 4 KiB a rank on average, where 4 ranks on MPICH set the limit, and never between nodes. A rank whose blocks have gaps or are out of order pays one more
copy, which we did not time. That cannot decide the choice, since the layout may differ from rank to rank.

**Its test found an old bug.** A piece of doubles that is mostly zeros is packed, and the rule looked at the call's type. But an allgather is summed as bytes, so `lc_allgather` of such
`LC_FLOAT64` data failed between nodes with "a malformed partial sum". The C++ header and the shim pass bytes, which is why no test had seen it.

# What the fixes cost

Each page in [bugs/](bugs) gives its own cost. These are their sums, beside c4d0b85. Nothing was tuned to win anything back.

## Real

One idle 32-core AMD EPYC, 16 ranks, `latecomer bench` on `one-late` with 400 steps. The two builds ran in turn, five times each. Each figure is the median of
the runs' median steps in us, with their range. No result was wrong. The new build is be2cdbc.

| | c4d0b85 | with the fixes | |
|---|--:|--:|---|
| one node | 3,113 (3,092 to 3,500) | 3,102 (2,870 to 3,138) | level |
| 4 nodes, TCP | 5,546 (5,228 to 5,882) | 5,486 (5,303 to 5,684) | level |
| 16 nodes of one rank, TCP, library buffers | 12,705 (11,754 to 13,986) | 14,464 (14,233 to 14,791) | +14%, presumably [the lone rank's copy](bugs/buffer-reused-after-an-error.md) |
| 4 nodes, `libfabric:net` | 8,310 (7,934 to 9,236) | 9,240 (9,153 to 9,923) | +11%, presumably [the receiver's copy](bugs/strangers-write-believed.md) |

The time to report a kill, a pause or a cut has not been compared.

## Modelled

`benchmarks/modelled.py run programs`: `karsvik` on 8,192 ranks, one seed, us a step, before and after. All three schedules use our transport, and so pay for its checksums and its copy.

| the program | Latecomer | fixed grid | binomial tree |
|---|--:|--:|--:|
| blocking calls on its own buffers | 2,387 to 2,801 | 2,217 to 2,643 | 4,371 to 8,181 |
| nonblocking calls | 1,852 to 2,215 | 1,756 to 2,108 | 4,202 to 7,895 |
| and `MPI_Alloc_mem` | 1,632 to 2,039 | 1,664 to 2,008 | 4,063 to 7,967 |
| library buffers | 1,591 to 1,947 | 1,607 to 1,806 | 3,964 to 7,982 |

The fixed grid is now ahead in every row. The engine's cost table was not measured again, and the model leaves out each message's SipHashes, so these are a little low.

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

After the fixes of detection and of the transports, at 6462436, three runs each in turn were still level. One node took 3,454 (3,018 to 3,474) before and 3,198 (3,149 to 3,275) after.
Four nodes over TCP took 5,103 (5,101 to 5,319) and 5,247 (5,139 to 5,549).

The same two builds reported a loss after these times, in seconds to the last survivor's error. The jobs had four nodes of two ranks, in network namespaces. Each figure is the median of nine, with their range.

| | c4d0b85 | with the fixes |
|---|--:|--:|
| a rank is killed | 0.20 (0.18 to 0.30) | 0.20 (0.18 to 0.20) |
| a rank is paused | 0.75 (0.74 to 0.76) | 0.83 (0.74 to 0.85) |
| a node is paused | 0.75 (0.74 to 0.75) | 1.34 (1.33 to 1.36) |
| a node is cut off | 0.74 (0.73 to 0.75) | 1.34 (1.33 to 1.35) |

The last two are the price of [outlasting a sudden queue](bugs/sudden-queue-evicts.md).

## Modelled

`benchmarks/modelled.py run programs`: `karsvik` on 8,192 ranks, one seed, us a step, before and after. All three schedules use our transport, and so pay for its checksums and its copy.

| the program | Latecomer | fixed grid | binomial tree |
|---|--:|--:|--:|
| blocking calls on its own buffers | 2,387 to 2,801 | 2,217 to 2,643 | 4,371 to 8,181 |
| nonblocking calls | 1,852 to 2,215 | 1,756 to 2,108 | 4,202 to 7,895 |
| and `MPI_Alloc_mem` | 1,632 to 2,039 | 1,664 to 2,008 | 4,063 to 7,967 |
| library buffers | 1,591 to 1,947 | 1,607 to 1,806 | 3,964 to 7,982 |

The fixed grid is now ahead in every row. The engine's cost table was not measured again, and the model leaves out each message's SipHashes, so these are a little low.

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

After nearly all the last fixes, at 4dab8ae, five runs each in turn on a host that others kept busy could not be told apart. One node took 3,708 (3,137 to 5,460) before and 3,129 (3,057 to 4,761) after.
Four nodes took 11,008 (9,569 to 15,421) and 10,615 (9,460 to 15,197).

c4d0b85 and 6462436 reported a loss after these times, in seconds to the last survivor's error. The jobs had four nodes of two ranks, in network namespaces. Each figure is the median of nine, with their range.

| | c4d0b85 | with the fixes |
|---|--:|--:|
| a rank is killed | 0.20 (0.18 to 0.30) | 0.20 (0.18 to 0.20) |
| a rank is paused | 0.75 (0.74 to 0.76) | 0.83 (0.74 to 0.85) |
| a node is paused | 0.75 (0.74 to 0.75) | 1.34 (1.33 to 1.36) |
| a node is cut off | 0.74 (0.73 to 0.75) | 1.34 (1.33 to 1.35) |

The last two are the price of [outlasting a sudden queue](bugs/sudden-queue-evicts.md).

## Modelled

`engine_costs.py` measured c4d0b85 and 0085b8a in turn, five times each, on an idle virtual EPYC (family 25), among 256 nodes in rows of 8 with pieces of 32 KiB.
Medians in us for each end of a message, all told, with their range:

| | c4d0b85 | with the fixes |
|---|--:|--:|
| Latecomer | 3.74 (3.03 to 4.36) | 9.80 (8.88 to 13.00) |
| fixed grid | 3.79 (3.02 to 4.05) | 10.52 (8.76 to 12.85) |
| binomial tree | 3.12 (2.64 to 3.37) | 7.52 (6.64 to 8.66) |

Nearly all of the rise is in messages with a payload: sending a contribution went from 3.0 to 13.2 us, and receiving one from 2.3 to 14.0. The engine now reads
bytes that only the card used to touch. In most of the new runs the command warned that the peers were too slow, which raises the costs. But three more runs with
a slower clock read no less, and the one without a warning read 10.5.

`benchmarks/modelled.py run programs`: `karsvik` on 8,192 ranks, one seed, us a step, each commit's simulator with that commit's table.
All three schedules use our transport, and so pay for its checksums and its copy.

| the program | Latecomer | fixed grid | binomial tree |
|---|--:|--:|--:|
| blocking calls on its own buffers | 2,785 to 4,952 | 2,537 to 4,500 | 5,725 to 13,558 |
| nonblocking calls | 2,085 to 4,393 | 1,982 to 3,769 | 4,339 to 12,871 |
| and `MPI_Alloc_mem` | 1,947 to 4,152 | 1,839 to 3,702 | 4,302 to 12,914 |
| library buffers | 1,934 to 4,022 | 1,729 to 3,439 | 4,568 to 12,708 |

**So over RDMA the fixes double the modelled step.** The simulator charges a checksum and a copy by itself, so the new table, `engine-epyc.toml`, has those taken off
for pieces. Halos pay them twice. The table adds 0.25 us for the second operation of a write over verbs, which was not measured.

The Xeon of the default table was not to be had. With that old table, and the checksum and the copy at the machine file's speeds, the last row had only gone from
1,591 to 1,947 us. We had published that, and the measurement shows it to be too kind. The other modelled figures of the documents still use the old table.

## Beside 0bf2be43

At bb9caa52, datagrams are encrypted, every buffer is checked and entered among those of the open requests, and each call sets the modes of the FPU.
The two builds ran in turn, five times each, on an idle virtual EPYC of 32 cores, with emulated nodes over TCP. Figures are medians in us, with their range. No result was wrong.

| | 0bf2be43 | bb9caa52 | |
|---|--:|--:|---|
| communication in a step, private buffers | 8,326 (7,830 to 9,217) | 8,180 (7,934 to 9,273) | level |
| the same with library buffers | 4,500 (4,168 to 5,312) | 4,350 (4,219 to 5,701) | level |
| 8-byte sum, one node | 3.4 (3.1 to 4.8) | 4.6 (4.4 to 5.1) | +1.2 us |
| 4 nodes | 65 (58 to 77) | 75 (71 to 86) | +15%, though the ranges overlap |
| 16 nodes | 114 (110 to 117) | 139 (131 to 147) | +22%, presumably [the cipher](bugs/dead-ranks-port-gets-results.md) |

The step is `latecomer bench` on `one-late`, with 600 steps and 24 ranks on 4 nodes. The sum is `latecomer bench --sweep -b 8 -e 8 -n 20000` on 16 ranks.

The later fixes, up to 0aa1f400, added nothing that five more such runs could show. In the order of the rows, 0bf2be43 had medians of 7,828, 4,378, 3.2, 64 and 109 us, and 0aa1f400 had 7,838, 4,297, 4.5, 78 and 132.

At cded7144, libfabric's packets are [encrypted too](bugs/dead-ranks-port-over-libfabric.md). Five runs each in turn, with 16 ranks on 4 nodes, 400 steps and library buffers. All ranges overlap.

| | 0bf2be43 | cded7144 |
|---|--:|--:|
| median step, TCP | 4,133 (4,020 to 4,345) | 4,233 (3,917 to 4,279) |
| median step, `libfabric:net` | 8,293 (7,418 to 8,520) | 8,324 (8,010 to 8,465) |
| 8-byte sum, TCP | 60 (49 to 75) | 70 (62 to 72) |
| 8-byte sum, `libfabric:net` | 82 (79 to 107) | 89 (81 to 109) |

The simulator's costs do not include that cipher.

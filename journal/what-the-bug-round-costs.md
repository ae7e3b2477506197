# What do the fixes since f3f81d39 cost?

`latecomer bench --sweep --collective NAME` on an idle machine of 32 cores, with emulated nodes over loopback. f3f81d39 and 0e29a840 ran in turn, three times each. Cells are the median of a run's tails in us: the middle run, and the range. Every answer was checked.

| Nodes x ranks | Call | f3f81d39 | 0e29a840 |
|---|---|--:|--:|
| 4x8 | The step with a late rank, exposed | 4,352 (4,263 to 4,411) | 4,301 (4,289 to 4,371) |
| 1x8 | sum, 8 B | 3.1 (2.9 to 3.4) | 3.0 (2.7 to 3.5) |
| 4x8 | sum, 8 B | 37 (36 to 39) | 36 (36 to 37) |
| 4x8 | sum, 32 KiB | 283 (265 to 316) | 279 (268 to 310) |
| 4x8 | sum, 2 MiB | 1,982 (1,761 to 2,044) | 1,981 (1,870 to 2,014) |
| 8x1 | sum, 8 B | 74 (72 to 98) | 80 (77 to 88) |
| 4x8 | halo, 1 KiB | 96 (94 to 100) | 100 (96 to 101) |
| 4x8 | halo, 16 KiB | 131 (126 to 132) | 131 (131 to 134) |
| 8x1 | halo, 1 KiB | 154 (148 to 161) | 175 (127 to 183) |
| 8x1 | halo, 16 KiB | 161 (156 to 163) | **170 (167 to 197)** |
| 4x8 | all-to-all, 8 B | 260 (250 to 272) | **278 (266 to 282)** |
| 32x1 | all-to-all, 8 B | 745 (731 to 767) | 766 (720 to 767) |
| 4x8 | gather, 64 B | 291 (290 to 312) | 297 (284 to 298) |
| 4x8 | save, 1 KiB | 557 (550 to 558) | **736 (725 to 766)** |
| 4x8 | save, 1 MiB | 5,889 (5,813 to 6,714) | 6,458 (6,123 to 6,596) |
| 4x8 | sums of terms, 1 MiB | 267 (250 to 321) | 265 (261 to 294) |
| 4x8 on four cores | halo, 1 KiB | 586 (573 to 623) | **633 (626 to 655)** |
| 4x8 on four cores | all-to-all, 8 B | 1,489 (1,411 to 1,552) | 1,072 (1,025 to 1,088) |

Sums and the step cost what they did. A short save takes a third longer, since it has one more round. Short halos on shared cores take 8% longer, as they go by first ranks. We have not traced the other two bold rows.
The shim's carried sums, Fortran, Python and PyTorch were not timed here.

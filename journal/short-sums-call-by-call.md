# A short sum, call by call

**The changes of this page are not in the product.** They served only speed, and were left out when the fixes made beside them were taken up. The commits that it names are not in the history.

**Decision.** A socket copies the pieces of a sum while the node's inputs are at most 512 KiB together, and splices only longer ones. Python's calls pass through fewer layers. The choice of schedules stays.
**The goals are still missed:** nodes of one rank gain a tenth to a quarter from 64 to 256 KiB, and 16 ranks on 4 or 8 nodes nothing.

## Where the time goes

A preloaded wrapper timed every system call of node 0, among four nodes of one rank over loopback, on four cores of a busy EPYC. Calls in one sum, and their us together:

| | 8 B | 32 KiB | 256 KiB |
|---|--:|--:|--:|
| the sum, median | 56 | 140 | 471 |
| `sendto`, for the agreement | 5: 36 | 5: 30 | 5: 41 |
| `sendmsg` | | 2: 5 | 9: 46 |
| `sendfile` | | 2: 21 | 6: 120 |
| `recv` and `recvmsg` | 8: 9 | 13: 17 | 23: 97 |
| `epoll_wait` that found something | 3: 3 | 6: 5 | 6: 11 |
| questions about the backlog | | 4: 3 | 12: 9 |

At 8 bytes our own code takes about 8 us between those calls, so cheaper code cannot reach the goal. That takes fewer sends in a row, and so [another agreement](short-sums-in-programs.md#what-is-left).
We had suspected the questions about the backlog, which stand out in `strace`. They are 2%.

At 256 KiB, three of the `sendmsg` carry no payload, and go ahead of the results for 21 us. We take them for the [timings](finding-slow-nodes.md). They stay: without them no slow node is found, and turning that off gained nothing beyond the noise, below.

## Options

The same four nodes, with the switches of dda1c11d. Median us from the last arrival to the last return, in the median of nine runs in turn, and their range. Every result was checked.

| | 16 KiB | 32 | 64 | 128 | 256 | 512 |
|---|---|---|---|---|---|---|
| as it was | 94 (81-138) | 123 (104-157) | 159 (129-185) | 242 (189-296) | 467 (353-535) | 616 (492-733) |
| **copying** | 99 (80-110) | 110 (94-122) | 138 (90-166) | 217 (151-232) | 390 (278-429) | 531 (452-579) |
| copying, always the grid | 104 (91-131) | 119 (98-163) | 178 (142-225) | 273 (197-310) | 386 (328-511) | 518 (436-694) |
| copying, always the butterfly | 99 (80-115) | 117 (96-128) | 147 (133-164) | 223 (179-264) | 362 (260-438) | 636 (452-727) |
| without `late-relief` | 96 (86-136) | 129 (102-180) | 171 (133-241) | 278 (182-328) | 494 (310-545) | 664 (461-747) |
| without `slow-relief` | 96 (88-127) | 135 (120-171) | 172 (148-243) | 258 (210-278) | 412 (339-473) | 625 (544-686) |

So the library already leaves the butterfly where the two are level. Slicing at 4 or 64 KiB saved a hop, in place of 16, was no better in three runs. Eight nodes were not tried again.

## Copying, by itself

[Splicing](fast-tcp.md#splicing) was chosen for long vectors, whose copies wait for memory. A short one is still in the cache, and a splice costs a write for the head, two changes of the signal mask and a look-up for each page.

`benchmarks/loopback.py` on a quiet 32-core EPYC: 9ce6bb2c / the same with copying. Each figure is the median of five runs, and the four pairs were made in turn. A star marks where the rule changes nothing, which shows the noise.

| nodes x ranks | 64 KiB | 128 | 256 | 512 |
|---|---|---|---|---|
| 4 x 1 | 190, 287, 194, 190 / 163, 191, 163, 161 | 299, 384, 273, 280 / 241, 331, 251, 238 | 434, 538, 482, 415 / 379, 433, 385, 381 | 691, 847, 654, 670 / 652, 821, 679, 635 |
| 8 x 1 | 376, 382, 400, 277 / 303, 333, 285, 233 | 527, 449, 563, 412 / 357, 474, 382, 353 | 822, 742, 875, 638 / 618, 690, 634, 590 | 1065, 1125, 1287, 894 / 1000, 1241, 1057, 1035 |
| 2 x 2 | 134, 135, 134, 129 / 127, 124, 127, 126 | 220, 218, 206, 211 / 198, 194, 194, 194 | 364, 383, 371, 367 / 338, 329, 333, 319 | * 630, 638, 652, 616 / 617, 637, 603, 577 |
| 8 x 2 | 399, 410, 389, 344 / 388, 418, 362, 348 | 564, 597, 564, 479 / 567, 603, 513, 489 | 849, 888, 901, 769 / 903, 993, 836, 815 | * 1381, 1237, 1324, 1192 / 1312, 1422, 1159, 1183 |
| 4 x 4 | 268, 265, 375, 277 / 284, 283, 307, 292 | 396, 434, 525, 411 / 432, 421, 445, 426 | * 586, 566, 704, 566 / 585, 615, 588, 617 | * 899, 881, 1146, 868 / 905, 966, 937, 1011 |

The last row's medians lose 6% and 2%, and its starred ones 4% and 7%. At sizes that the limit was not chosen on, from 40 to 384 KiB, three and four nodes of one rank gained 12 to 27% on the busy machine.

## Python

One rank, three doubles, a tight loop: `allreduce(a, out=b)` went from 8.8 to 6.4 us. An address took 0.56 us through `array.ctypes`, and takes 0.12 from the array's own memory, twice a call.
The rest was not timed apart: a reduction's codes are cached, a wait reads no clock, and several closures have gone.

Of what is left, 2.4 us are the two calls through ctypes with the library's work, 0.5 the checks of the arrays, and about 1.1 the request, the lock and what keeps an outcome safe from signals.
One blocking call into C would save a request and a call, but Ctrl-C would no longer get through. So a few us over C would take [an extension module](python.md).

`benchmarks/interfaces/sums.py` with 24 bytes and four ranks on the busy machine, 0bf2be43 and the new code in turn, seeds 7100 to 7400. Median us:

| nodes | before | after |
|--:|---|---|
| 1 | 21.9, 21.4, 24.5, 19.5 | 13.4, 22.9, 17.3, 13.1 |
| 4 | 116, 129, 127, 120 | 110, 132, 121, 120 |

Fortran, PyTorch, the shim and whole programs were not traced or timed again.

# The model where the cores are the limit

**Decision.** Spare cores play 50 Gb/s cards under the real transport, and the model is checked against that. **It still misses the aim of 15%:** with three faults of the rig mended,
eight of nine predictions were within it in one try, and five in the last. With a late rank the library really gains 19 to 25% on `grid-agreed`, where the model says
34 to 45%, and is level with the plain grid.

## The rig

Every earlier check was on links so slow that they hid the cores. [The rig](../benchmarks/rig/README.md) stands in for libfabric itself, so the
library runs unmodified. Whoever posts a write books both links, and so knows when it is due. Threads in the receiving process copy the bytes at once,
and the completion shows when it is due. In the first three tries they used `process_vm_readv`.

- A ring between two card threads would have copied twice, through a memory that is already the limit.
- Mapping the peer's memory would have saved the system call. But the stand-in would have had to find the file behind each registered address. In the end it had to.
- Booking the receiver's link in order of posting would leave it idle whenever one sender had a backlog. So that link is a calendar of packet times.

Calibration runs no collective. The engine's table is [measured](engine-costs.md) with collectives, but in slow motion among 64 nodes, and on the same machine.
All runs are on a 32-core virtual AMD EPYC (family 25), with library buffers, agreed completion, 4 MiB, and a rank 1.6 ms late. Every result was checked.
Figures are exposed microseconds, as the median of the runs' means: real / model.

## First try: 3 nodes of 6 ranks

The prediction is in 451cdc9, from before the runs. (One run with the transport that pulled had come earlier, to try the rig.)

| | library | `grid` | `grid-agreed` |
|---|--:|--:|--:|
| `calm` | 3,868 / 1,898 | 3,235 / 1,835 | 2,663 / 1,885 |
| `one-late` | 2,691 / 1,165 | 2,968 / 1,686 | 3,797 / 1,739 |
| `karsvik` | 2,941 / 1,182 | 2,905 / 1,687 | 2,743 / 1,739 |

**All nine missed,** by 29 to 60%, and runs differed twofold among themselves. The engine was not the cause: timed in these runs it cost about 3.0 us an
end, and the table said 2.8. We found three others.

1. The host took 6% of the cores' time away. With 30 spinning threads, one of them was nearly always stopped.
2. **The library had a defect that no model of ours has.** The progress thread yielded its core while it held the engine's lock. A rank then folded on that core
   for a whole time slice, and could not drive. On two nodes of two ranks, the first piece left over 400 us late in 812 of 1,320 steps, and after bf60c1e in none.
   The folds went on meanwhile, so the step gained only 5% (2,289 to 2,173 us, medians of six runs each in turn, on the Xeon).
3. Calibration took the median node, and a step waits for the slowest. It now takes the worst.

## Second try: 3 nodes of 4 ranks

Calibration, prediction and runs followed each other by script, at dbd6074, on a host that was quiet this time. Five runs each.

| | library | `grid` | `grid-agreed` |
|---|--:|--:|--:|
| `calm` | 2,162 / 2,233 | 2,049 / 2,147 | 2,164 / 2,212 |
| `one-late` | 1,554 / 1,624 | **1,372 / 1,965** | **1,434 / 2,033** |
| `karsvik` | 1,549 / 1,626 | **1,397 / 1,968** | **1,495 / 2,033** |

Five were within 5%, but the ranking with a late rank was wrong. The model promised that following arrivals gains 20% on `grid-agreed`, and it lost 8%.
In the calibrated model, packing cost the library 335 us here. Results are no longer packed on a fast link.

## Third try: the same, without packed results

By the same script, at e21d14e, on a quiet host. The second and third predictions were written before their runs, but committed with them.

| | library | `grid` | `grid-agreed` |
|---|--:|--:|--:|
| `calm` | 2,043 / 1,797 | **2,426 / 1,731** | **2,098 / 1,770** |
| `one-late` | **1,272 / 973** | 1,501 / 1,586 | **1,394 / 1,633** |
| `karsvik` | **1,304 / 982** | 1,403 / 1,591 | **1,395 / 1,636** |

Three of nine are within 15%. `grid` had some very slow steps, which we did not trace. Its median steps took 1,896, 1,266 and 1,215 us, level with the library's or better.
With one mechanism of the library switched off, `one-late` took 1,338 us without early folds, 1,301 without packing the late input, 1,273 without sums ahead
and 1,266 without relieving the late node (three runs each). Only the first is outside the range of the full library's runs, 1,196 to 1,314.

## Why the model was wrong

The library's 1,272 us were 31% above the prediction. We suspected a stall in the library, or a cost that the model lacks. To tell, we laid a real step's
events beside the modelled ones, by kind and by node, and then timed every fold and sum in the running library. There was no stall. There were three faults
in the rig, each of which hid the next.

1. **The cards fell behind.** The late node's last piece left 180 us *earlier* than predicted, and then took 300 us to arrive. With the ranks at work, a
   thread copied 1.4 GB/s, so a link carried 34 Gb/s where the calibration, among idle ranks, had seen 47. The library was bound by its links and the fixed
   grids by their folds, so only the library suffered. Cards now read through a mapping and write past the caches. They also say how often they were late: 6%.
2. **The nodes share one memory.** A node copied at 23 GB/s while all three did, and at 52 GB/s alone. The model had one figure, and was given the first. So it
   took a fixed schedule's late node to be short of memory while the others were idle, and promised the gain of 40%. It now takes both figures.
3. **Two virtual cores are often one real core.** A fold of four inputs took 1,310 us for 4 MiB on an idle machine, 2,310 with the other cores spinning, and
   2,660 to 3,190 in a run. Calibration had timed `memcpy`, which does not feel its neighbours: 470 us against 510. It now times folds, with all cores and cards at work.

| `one-late`, real / model | library | `grid` | `grid-agreed` | Of all nine, within 15% |
|---|--:|--:|--:|--:|
| The third try | 1,272 / 973 | 1,501 / 1,586 | 1,394 / 1,633 | 3 |
| With the first two mended | 1,206 / 845 | 1,176 / 1,085 | 1,406 / 1,188 | 5 |
| With all three, three runs each | 1,103 / 938 | 1,161 / 1,270 | 1,462 / 1,436 | 8 |

We had expected the first two to be enough. Each prediction was printed before its runs, by the script that then made them. The miss in the last row is
the library on `karsvik`, at 1,179 / 950.

**What is left** is probably the last sum of a piece. It writes the result, whose lines every rank has read two steps before. Three partials took 5,400 us for 4 MiB
into the result and 2,980 into a partial, though the model prices both alike. Here each node rounds a third of the vector. Among 1,024 nodes a root
rounds one piece, which would add about 10 us to a step. We did not charge it, because the fixed grids, which write the same results, are not underestimated.

## Last try, at 8b21fb6f

Five runs each. Nodes of four ranks run one engine, so this does not check [stripes](stripes.md). Real / model, with the misses in bold:

| | library | `grid` | `grid-agreed` |
|---|--:|--:|--:|
| `calm` | 2,074 / 1,999 | 1,882 / 1,905 | 2,106 / 2,026 |
| `one-late` | **1,265 / 981** | **1,243 / 1,502** | 1,573 / 1,795 |
| `karsvik` | **1,202 / 991** | **1,198 / 1,505** | 1,581 / 1,796 |

**Five of nine.** The real times are within 15% of the try before, but the calibration found folds a quarter slower (3.6 GB/s against 4.7). The fixed grids are bound by
their folds, so their predictions rose by a fifth and overshot. The library is underestimated by 15 to 22% in both tries, whatever the calibration.
The ranking is right against `grid-agreed`, and wrong against `grid`: the model puts the library a third ahead, and they are level.
The calibration loads every core, where a late node folds while the others have less to do. A rig on real cores, of one die for each node, is what would settle this.

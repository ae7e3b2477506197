# Private inputs that are never copied

**Decision.** A rank leaves every n-th piece of a private input where it is, and folds that piece itself once the others have copied theirs (`engine/staging_order.hpp`). That saves one of a node's n copies in.
The goals of 1,600 us for `karsvik` on private buffers, and 1,850 with blocking calls, stay missed.

## The problem

On private buffers a modelled node's cores are busy throughout: 4,900 us of copies, 1,850 of folds, 330 of sums and 270 of messages, over eight cores. The step is the compute and an eighth of that, so only less work helps.

## Options

| | |
|---|---|
| Waiting ranks read a late input with `process_vm_readv` | [Tried before](within-a-node.md#private-buffers-read-directly-dropped), and we think fairly. It is a copy like the one that it replaces, so it saves no core any time. On a real node it cannot shorten the late rank's path either, because the others already copy results out while that rank stages. |
| The late rank adds its own input to the node's sum | That moves a fold, of more than twice a copy's cost, from seven idle cores to the one that everybody waits for. Between nodes the late input is not folded at all. |
| Every rank adds its input to a running sum in turn | No input is copied, but each step reads and writes a partial. By the kernels' measured costs that is 2.6 copies a rank, against 1.8 for staging and one fused fold. |
| Two groups of four, each with a direct fold | Saves one more copy, and adds two to the folds. |
| **One direct fold for each piece** | Kept. |

Only the last was built. The earlier page had dismissed it, because nobody could do a rank's share while it computes. But a rank need not leave anything behind: it folds a kept piece only if the others are already past it, and
copies what is left before its call returns.

A refetch needs each rank's input, and here one is missing. So a direct fold never truncates, and its partial stands in for the inputs. On wide data that would cost bytes on the link, so a rank that has made one wide partial keeps nothing for 256 operations.

## Figures

Modelled `karsvik`, private buffers, agreed, mean step in us. With 1,024 ranks the plan is forced, and there are 8 steps. With 8,192 it is the library's own, and there are 14 after 24 of warm-up. One seed each.

| | 1,024 ranks, 16 KiB pieces | 32 KiB | 8,192 ranks | goal |
|---|--:|--:|--:|--:|
| overlapped, before | 1,661 | | 1,673 | |
| **overlapped** | 1,641 | 1,631 | 1,656 | 1,600 |
| blocking, before | 2,065 | 2,055 | 2,089 | |
| blocking, at first | 2,044 | 2,038 | 2,107 | |
| **blocking,** with the engine handed back | 2,047 | | 2,063 | 1,850 |

It saves 180 us of a node's copies and not 300, because ranks come a little apart, and those ahead copy their last kept pieces after all. Variants, overlapped, from 1,631: giving up only in the first quarter of the vector, 1,642; the
driver keeping pieces too, 1,650. From 1,641: ranks that also run sums between pieces, 1,635, but that costs 12 us with blocking calls.

**A small model misled us.** With blocking calls the first rank has just driven the engine, whose thread then stays out for 200 us while that rank stages. Handing the engine back first changed nothing at 1,024 ranks, so we left it. At 8,192,
direct folds then made the step 18 us *worse*, and handing back gained 44. We infer that a deeper grid needs the early start. Real, over loopback, it gains about 4% at 4 MiB, which is within the noise.

**The bottleneck is the cores' work.** With every copy saved that this design can save, and perfect balance, a node needs 870 us. Overlapped, that is a step of 1,570 with no latency and no bursts. With blocking calls the halo first lines all
ranks up with the late one, at 1,100 us, so nothing can end before 1,970. The goal of 1,850 needs library buffers.

Real, on a quiet 32-core virtual machine, it matters where a node has few ranks. 4 MiB on 8 nodes of two took 9,845 and 9,109 us with it and 10,904 and 9,972 without. On 2 and 4 nodes the gain is within the noise. On one node of 16 it gained
nothing at 4 MiB and lost a quarter at 256 KiB, where each rank has one piece and must look at 15 others. So it needs two pieces a rank, and at most 12 ranks that keep any.

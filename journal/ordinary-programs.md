# Programs with their own buffers, and a vector in parts

**Decision.** Ranks now copy each piece of a result out as it comes, in any order, and also when the sum is in place. A vector in parts gets the pieces of the whole, and a wait that leaves parts open hands the engine back.
The goals for `MPI_Alloc_mem` and for private buffers are met; those for blocking calls and for parts are missed, because of the one core that runs the engine.

## Where it stands
Modelled `karsvik`, 8,192 ranks, agreed, the library's own plan, 12 steps of one seed, at 98bdb69. Mean step in us, and how much longer than with library buffers. Every result was checked.

| | Measured costs, 1.65 us an end | Goal | Half those costs |
|---|--:|---|--:|
| Library buffers | 1,812 | | 1,573 |
| Input from `MPI_Alloc_mem` | 1,835, 1.3% | 5%: met | |
| The same, in place | 1,835, 1.3% | 6%: met | 1,601, 1.8% |
| Private buffers | 1,954, 7.8% | 11%: met | 1,856, 18% |
| Blocking, private | 2,494 | level with the grid: **missed** by 13% | |
| The fixed grid, likewise, the better of two shapes | 2,203 | | |
| Quarters, 50 us of work between | 1,822 | 100 us below the whole: **missed** | 1,484 |

**Private buffers meet their goal only because the step that they are compared with has become slower.** Nothing here made them faster, and with a cheaper engine they would miss it again.

## Copying out
A sum in place was copied out only after the commit. But a piece's result exists only once every fold and refetch of that piece is over, so that piece of the input is free. One reader is not covered by this: a node of one rank sends
a library buffer as it lies, and the transport may send a frame again that had arrived. Such a node still waits for the commit. No other node sends a library buffer without copying it, and remote writes never touch a rank's buffers.

Pieces used to be copied in order, so one that sat behind a burst held up the rest. The flags are now bits, and a rank takes any that is new.

| 1,024 ranks, 0.55 us an end; library buffers take 1,511 | |
|---|--:|
| In place, after the commit | 1,812 |
| As they come, in order | 1,601 |
| **As they come, in any order** | 1,573 |

## The driver's core
With private buffers the first rank copies 300 us in, 300 us out, and also handles all messages. At 0.86 us an end it left a step 60 to 150 us after the other seven, whose cores were full too. The fixed grid has the same problem, but
with fewer messages, plain sums and no agreement on any of the three calls. And with blocking calls there is no lateness left for us to use. Trials at 1,024 ranks, none kept:

| 0.86 us an end | Overlapped | Blocking |
|---|--:|--:|
| As it is, 44 KiB pieces | 1,742 | 2,151 |
| Ranks that are staging make the engine's sums between pieces | 1,781 | 2,140 |
| 64 KiB pieces | 1,780 | 2,172 |

With 64 KiB pieces at 1.44 us an end, blocking calls took 2,288, 2,249 with rows of 8, and 2,280 without any of the mechanisms for lateness; the grid took 2,127.

What would help is to move the engine among the ranks' cores. Handing it to its thread does not do that: a real thread stays on one core, though the model would have spread it, so we did not try for that gain. Letting other ranks write the first
one's output is unsafe, since a paused writer could come back after the error. Direct folds are now worth nothing here (1,954 without them), and 30 us at 0.55 us an end.

## Parts
The rule took each quarter for a short vector, and gave it small pieces. The parts then queued behind each other, which looked like a slow link. The selector now notices calls that overlap, from the strides that commits carry anyway. On a card it
sizes their pieces by their sum. On sockets we have no measurements, and changed nothing. Handing the engine back when a wait returns gained 80 to 145 us once the pieces were right, and lost 96 while they were wrong. So that `lc_wait_all` and `MPI_Waitall` do not
pay for it, they wait for the last request first.

| Quarters; the whole takes 1,666 | 8,192 ranks, 0.86 us an end |
|---|--:|
| 64 KiB, rows of 4 | 1,692 |
| the same, and each part has other roots | 1,548 |
| 44 KiB, rows of 4 | 1,570 |
| **44 KiB, rows of 8** | 1,495 |
| the same, and each part has other roots | 1,504 |

Every part has the same few roots, which 1,024 ranks had hidden: there the first row was the best. Shifting the roots would have needed a field in the plan, and longer rows did as well.

Then the measured costs rose, and the whole vector went to 64 KiB, and the gain was gone. At those costs 44 KiB takes 1,886, 64 KiB in rows of 4 takes 1,855, and halves take 1,836. We infer that the engine's core is the limit: parts need as many messages as
the whole, and three more agreements. Shifted roots were not tried again, and are the next thing to try.

## A copy that was 28 times too slow
Sixteen ranks on one node had become 10% slower on a Xeon since 2c9c718. We did not find that difference: on our Xeon the two commits were level. But a profile of both had 63% of the time in the copy out.

Long results are written past the cache. Our loop loaded and stored 16 bytes in turn, and `malloc` puts a large buffer 16 bytes into its page. So each load had the same place in its page as the store before it, and waited for that store to reach memory.

| us for 8 MiB, by the destination's lead in its page | 0 | 16 | 32 | 64 | 128 | 4,080 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 542 | 15,416 | 1,463 | 762 | 547 | 726 |
| Load the line, then store it | 517 | 782 | 786 | 769 | 538 | 510 |
| The same, backwards | 553 | 536 | 546 | 542 | 546 | 684 |
| Four lines at a time | 2,113 | 731 | 702 | 631 | 648 | 2,223 |

We go backwards for leads of under two lines. Real exposed us, private buffers, nobody late, alternated:

| | 2c9c718 | 4f2490f | Now |
|---|--:|--:|--:|
| Xeon, 8 ranks on cores of their own, 8 MiB | 17,900 - 18,200 | | 4,200 - 4,900 |
| Xeon, 16 ranks, 4 MiB, on an overloaded machine | 32,000 - 34,000 | 36,000 - 37,000 | 13,000 - 23,000 |
| A quiet EPYC, 16 ranks, 4 MiB | 3,780 - 4,900 | | 2,650 - 3,410 |
| Another, in another hour | | 2,760 - 2,940 | 2,800 - 2,930 |

In the second row, one run of each older commit was stopped after 20 s. The EPYC never had the problem. We had no quiet Xeon of 16 cores, so the 1,950 us that was asked for has not been seen.

## The guide's moves
Real exposed ms, 8 ranks on a quiet EPYC, four runs. The last row is `latecomer bench`, whose step has a larger halo; it gives 1.9 and 1.5 for move 1.

| | Nobody late | One rank 3 ms late |
|---|---|---|
| Open MPI, blocking | 3.97, 3.87, 5.39, 5.75 | 3.67, 3.97, 4.90, 5.60 |
| Open MPI, nonblocking | 9.86, 8.30, 11.8, 10.9 | 8.80, 8.45, 10.9, 10.9 |
| The shim, blocking | 1.50, 1.52, 2.30, 2.01 | 1.41, 1.81, 2.41, 2.28 |
| Move 1 | 1.87, 1.49, 2.31, 1.88 | 0.84, 0.89, 2.25, 1.20 |
| Move 2 | 1.84, 1.91, 2.41, 2.16 | 1.35, 1.23, 1.76, 1.33 |
| Move 3 | 0.74, 0.69, 0.74, 0.69 | 0.40, 0.45, 0.40, 0.38 |

Open MPI has its default algorithms, and `malloc` keeps its memory.

# A third stripe on large nodes

**The changes of this page are not in the product.** They served only speed, and were left out when the fixes made beside them were taken up. The commits that it names are not in the history.

**Decision.** Over a card, more than 16 nodes of at least 16 ranks run four engines, which gains 1 to 3%. Rounding a piece to whole blocks no longer keeps a vector from being divided.
**No goal is met by this, and [one run with a slow link lost 20%](#a-loss-that-is-not-explained).** Nodes of eight have the same plan for 4 MiB as before.

All figures are modelled mean steps in us, with the code and the table of costs of 0bf2be43. The machine is `karsvik.toml` with only `ranks_per_node` changed. No answer was wrong. Nothing was timed on real cores.

## What it gains

`karsvik`, with the library's own plan, 8 steps after 8, on seeds 8801 to 8803, which the trials had not used:

| 128 nodes of | three engines | four |
|--:|--:|--:|
| 16 | 1,681; 1,692; 1,717 | 1,655; 1,663; 1,689 |
| 32 | 1,789; 1,790; 1,795 | 1,743; 1,738; 1,742 |
| 64 (the goal is 2,000) | 2,075; 2,096; 2,095 | 2,045; 2,085; 2,070 |
| 64 nodes of 128 | 2,768; 2,760; 2,777 | 2,667; 2,676; 2,677 |

On 64 nodes of 32, with one seed, nine of the ten public workloads gained 24 to 70 us. Vectors of 1 and 2 MiB lost up to 6 on 32 nodes and more.

## A loss that is not explained

The tenth is `slow-link`:

| | three engines | four |
|---|--:|--:|
| seed 8804, 8 steps after 8 | 1,907 | 1,965 |
| seeds 8804 to 8806, 20 steps after 20 | 1,799; 1,799; 1,796 | **2,156**; 1,787; 1,750 |

We found this after the change had landed, and have not traced it. Our guess is that relief comes late or not at all: only the first stripe measures a node's pace, and it now has three rounds in place of four.
`LATECOMER_ENGINES=3` gives the earlier choice.

## A vector that was not divided

Every stripe needs a whole round, or the main engine keeps all the pieces. So with four engines, 2 MiB on 16 nodes of 32 went from 1,428 to 1,633. The planner now asks for a round for each stripe.
That alone made it worse, 1,447 against 1,825: pieces were then rounded up to whole blocks, and 48 became 47. We mended that, and left a single row with three engines all the same.

Three engines had that fault too. With 1,040 KiB on 16 nodes of eight, `calm` went from 1,394 to 1,092, and `karsvik` from 1,514 to 1,387.
By arithmetic, rounding to 64 elements can still lose a piece where rows are long and pieces short.

## Where the step's time goes on nodes of eight

The simulator's own critical path, at 8,192 ranks, with pieces of 64 KiB in rows of 8, for two steps after three:

| | cores at payload messages | control messages | links, queues, latency | folds, sums, copies | hand-offs | after the last arrival |
|---|--:|--:|--:|--:|--:|--:|
| `calm` | 340 | 256 | 145 | 171 | 92 | 1,005 |
| `one-late` | 164 | 246 | 184 | 42 | 41 | 677 |

A link is busy for 379 us, and mostly waits for cores. Waiting for a late rank hides the folds and half of the payloads' costs, but hardly any of the control messages' time.
After ten steps of warming up, that time is 202 us in `calm`, and 107 at 1,024 ranks, which is two thirds of the difference between those steps. We did not split it further. It is where to look next.

## What did not help

One seed and two to four steps, so differences under 25 mean little.

| 1,024 ranks | `one-late` | `calm` |
|---|--:|--:|
| as it is | 1,655 | 1,564 |
| four engines; and idle drivers fold | 1,642; 1,642 | 1,597; 1,548 |
| sums before onward takes; folds too | 1,651; 1,654 | 1,565; 1,544 |
| idle drivers also fold; also sum; take only what stays | 1,653; 1,661; 1,653 | 1,558; 1,571; 1,591 |
| the main engine's rank is spared | 1,659 | 1,595 |
| a sum of eight is split between two cores | 1,674 | 1,625 |
| a spare task from four addends; from seven; none for a level | 1,649; 1,647; 1,661 | 1,579; 1,573; 1,606 |
| lateness is judged sooner; 16 sums ahead may be unsent | 1,664; 1,657 | 1,564; 1,564 |
| no pacing | 1,656 | 1,562 |
| upper levels of 8 and 2, not 4 and 4 | 1,651 | 1,585 |

| 8,192 ranks | `one-late` | `calm` |
|---|--:|--:|
| as it is: upper levels of 6, 5 and 5 | 1,737 | 1,707 |
| 8, 4 and 4; 4, 4 and 8; 8, 8 and 2 | 1,716; 1,763; 1,765 | 1,698; 1,715; 1,715 |
| 8 and 16; 12 and 11 | 1,743; 1,740 | 1,724; 1,715 |
| a node's two upper duties in different stripes | 1,790 | 1,702 |
| an agreement of radix 6, not 4 | 1,746 | 1,720 |

Blocking calls on private buffers took 2,428 at 512 ranks. Seven other choices of who stages, folds and drives gave 2,429 to 2,459.
On nodes of 64, with three engines, 32, 24 and 16 folds at once gave 2,116, 2,098 and 2,117. With four, pieces of 64, 58 and 44 KiB gave 2,072, 2,066 and 2,076.

# The step, with longer pieces and cheaper messages

**Outcome.** Since ebc0ed61 the modelled `karsvik` step has fallen by 9%, or by 15% if every turn is charged. At 1.8 ms it still misses 1.5. We are now a little ahead of fixed with a rank late, and behind with none.
Over TCP, little or nothing has changed.

The method is [that of last time](the-step-measured-again.md): 32 cores of a virtual EPYC (family 25, model 1), old and new in turn, three times. The fit is the same for both codes.
No run failed or gave a wrong result, and none is left out. What each change gains alone is in [the plan for real costs](a-plan-for-real-costs.md) and [one record a write](one-record-a-write.md).

## The engines' costs

`benchmarks/rig/engine_costs.py`, among 256 nodes. Each code has the pieces that it chooses: 44 KiB for the old, and 64 for the new, which is 7fa610cc. Microseconds, unless the row says otherwise:

| | old | new |
|---|--:|--:|
| An end of a message, all told | 4.7; 3.9; 3.7 | 4.1; 3.1; 3.0 |
| the same, with every turn | 6.5; 5.4; 5.0 | 5.2; 4.2; 4.3 |
| The engines, in a step | 2,564; 2,126; 1,987 | 1,833; 1,383; 1,335 |
| the same, with every turn | 3,592; 2,911; 2,680 | 2,293; 1,866; 1,885 |
| The ranks, in a step | 11,540; 10,440; 9,001 | 8,675; 8,560; 8,537 |
| Stale turns, % | 46; 44; 42 | 46; 51; 52 |
| An empty turn | 1.03; 0.39; 0.38 | 0.61; 0.48; 0.39 |
| A rank's claim | 2.87; 2.17; 2.04 | 3.39; 3.14; 3.08 |
| A fold, over the kernel alone | 0.83; 0.74; 0.66 | 0.63; 0.70; 0.61 |
| A sum, likewise | 1.53; 1.30; 1.16 | 0.93; 0.92; 0.84 |
| A seal, in copies | 0.87; 0.67; 0.68 | 0.57; 0.62; 0.58 |
| A take, in copies | 1.37; 1.06; 1.03 | 0.94; 0.98; 0.95 |
| memcpy, GB/s | 5.3; 4.9; 5.3 | 5.5; 5.8; 5.3 |
| A step, by the slow clock | 2,076; 1,214; 1,156 | 1,875; 1,449; 1,261 |

- **A rank's claim has become dearer,** in every round. In the two quiet ones it grew by about half, as the pieces did. We did not separate the length of the pieces from the code. The ranks' time in a step still fell.
- An empty turn is within the old range. It follows the host.
- In the first round the script warned that the peers were too slow, for both codes and for the grid. Those costs are too high, and we kept them.

The other schedules were measured on the new code only. An end cost:

| grid | with every turn | grid-agreed | binomial | doubling | halving |
|--:|--:|--:|--:|--:|--:|
| 4.5; 3.8; 3.6 | 6.0; 5.1; 5.1 | 3.4; 3.4; 3.2 | 3.1; 2.9; 3.0 | 3.8; 3.4; 3.5 | 4.0; 3.9; 3.4 |

`machines/costs/engine.toml` has the means of the three runs, without stale turns.

## The modelled step

`karsvik` on 8,192 ranks, with seed 90417, which nothing was tuned on: 10 steps after 12. Each code played its own tables, and the new code is f6b06fe0. Fixed is the grid with pieces of 44 KiB and rows of 8, after 2 steps.

| us | each run's table | their mean table | the mean table with every turn | 128 nodes of 64 | 64 nodes of 128 | local completion |
|---|--:|--:|--:|--:|--:|--:|
| old | 2,071; 2,004; 1,940 | 1,993 | 2,175 | | | |
| new | 1,831; 1,812; 1,781 | **1,821** | 1,839 | 2,118 | 2,764 | 1,659 |
| fixed, new | | 1,854 | 1,888 | 2,242 | 2,864 | |

- The published step went from 2,066 to 1,802 us, but **that is not the gain.** The old code reads 1,993 with a table of the same day.
- The published rows keep the seeds of `benchmarks/modelled.py`, 231 to 233, which earlier decisions have used. The fresh seed reads 1% higher, and our lead over fixed is then 2%, or 1% over its best plan below. Tables from single runs differ by more.
- [Large nodes](large-nodes.md) have goals of 2,000 and 2,800 us. The first is missed. Their costs are those of a node of eight.
- The ideal rival needs 1,466 us, so the goal of 1,500 leaves almost nothing for the cost of any code.

The script gives fixed `karsvik`'s plan in the rows that have no tuning of their own. That plan had won by 3 us, so we tried the next two as well. On slow links it had flattered us.
Where fixed has no tuning of its own, the published table has the best of the three:

| fixed | `karsvik` | `one-late` | `slow-link` | `slow-links` | 7 GB/s a core | fresh seed | every turn | nodes of 64 | nodes of 128 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| grid, 44 KiB | 1,864 | | 1,766 | 1,693 | 2,239 | 1,854 | 1,888 | 2,242 | 2,864 |
| grid, 64 KiB | 1,854 | 1,843 | 1,722 | 1,610 | 2,281 | 1,847 | 1,882 | 2,234 | 2,807 |
| halving, 64 KiB | 1,861 | 1,859 | 1,774 | 1,709 | 2,260 | 1,880 | | 2,281 | 2,915 |

The first five columns have seed 231. Halving has no fit with every turn.

`modelled-rivals.csv`, `-targets`, `-ideal` and `-programs` were made on f6b06fe0, and the others were not made again. Ours and fixed in `ported` are the `karsvik` runs of `targets`, whose options mean the same.

## The real step

`benchmarks/compare.py fast --repeats 1 --seed 90417`: 32 ranks, 40 steps. The new code is f6b06fe0. Communication in ms, for each run:

| nodes | workload | old | old, library buffers | new | new, library buffers | new, direct reads | Open MPI 4, ring | 4, Rabenseifner | Open MPI 5, ring | 5, Rabenseifner |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `calm` | 5.0; 4.5; 4.6 | 2.8; 2.2; 2.4 | 5.2; 4.7; 5.7 | 1.8; 2.8; 2.3 | 5.7; 5.2; 5.3 | 9.7; 9.9; 9.2 | 11.5; 9.5; 11.0 | 10.3; 9.2; 9.6 | 12.7; 9.5; 11.0 |
| 1 | `one-late` | 3.0; 1.9; 2.6 | 1.1; 0.3; 0.3 | 2.7; 2.2; 2.2 | 0.5; 0.6; 0.6 | 3.0; 2.6; 2.4 | 10.0; 9.2; 8.7 | 7.0; 6.4; 6.7 | 9.0; 9.1; 7.5 | 7.1; 6.2; 6.4 |
| 4 | `calm` | 8.5; 7.5; 8.3 | 4.4; 4.2; 4.4 | 8.6; 7.5; 7.8 | 4.6; 4.0; 4.0 | 7.1; 7.0; 6.8 | 11.4; 10.5; 12.1 | 16.2; 14.0; 12.2 | 12.9; 11.3; 13.0 | 11.8; 13.1; 23.6 |
| 4 | `one-late` | 4.6; 4.3; 4.7 | 2.0; 1.8; 1.5 | 4.7; 4.5; 4.4 | 2.0; 1.5; 1.6 | 4.2; 4.2; 4.0 | 10.9; 9.1; 10.2 | 7.6; 6.9; 7.2 | 10.6; 9.8; 11.4 | 10.8; 7.9; 9.8 |
| 16 | `calm` | 14.2; 13.8; 13.2 | 12.4; 9.0; 9.6 | 13.7; 13.4; 12.6 | 11.9; 9.5; 8.8 | 12.1; 12.7; 11.1 | 14.4; 14.6; 15.2 | 17.0; 19.9; 17.7 | 14.1; 14.0; 15.8 | 15.9; 15.5; 16.7 |
| 16 | `one-late` | 11.8; 9.8; 9.2 | 7.6; 6.7; 6.6 | 8.3; 9.2; 10.0 | 6.9; 6.5; 7.1 | 8.7; 8.6; 8.6 | 12.7; 12.0; 12.1 | 12.2; 12.7; 16.0 | 12.1; 10.5; 12.9 | 12.1; 15.0; 15.9 |

- The ranges of old and new overlap in every row, so we claim no gain.
- `LATECOMER_DIRECT_READS=1` gains 6 to 10% on 4 and 16 nodes. On one node it gains nothing with nobody late, and with a rank late it lost 10 to 19% in every round.
- On 16 nodes with nobody late, we were ahead of the best peer by only 3%, 5% and 21%.
- The host kept our cores waiting for 6 s in the new code's first run, and for under 1 s in the later rounds. The old code's first run followed the simulations, and the two had 46 s between them.
- The peers ran beside the new code only, and only with these settings.

Two medians on one node looked worse than the old code's, so we ran that node again, five times with 150 steps. The ranges overlap again. The host kept the cores waiting for 1 to 10 s a run, most in the third round:

| workload | old | old, library buffers | new | new, library buffers |
|---|--:|--:|--:|--:|
| `calm` | 5.7; 5.3; 5.9; 5.2; 4.9 | 2.1; 2.0; 3.7; 2.0; 1.8 | 5.6; 5.6; 7.2; 5.0; 5.4 | 1.8; 2.1; 2.4; 1.7; 1.8 |
| `one-late` | 2.3; 2.3; 2.8; 2.3; 2.0 | 0.5; 0.4; 1.8; 0.6; 0.5 | 2.3; 2.2; 2.4; 2.3; 2.2 | 0.4; 0.6; 0.5; 0.5; 0.4 |

A halo and a scalar alone, on one node of 8 ranks for 1,000 steps, took 34, 33 and 40 us with the old code, and 34, 31 and 38 with the new. [The slow copy](large-nodes.md) that had doubled this is gone.

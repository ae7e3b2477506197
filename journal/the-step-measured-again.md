# The step, measured again

**Outcome.** Since a215931d the modelled `karsvik` step has fallen by 9%, or by 17% if every turn is charged. It still misses 1.5 ms by far, and fixed is still ahead.
Over TCP, communication has fallen by a sixth to a half on 4 and 16 nodes. On one node with private buffers it is level.

All runs were on 32 cores of a virtual EPYC (family 25, model 1) with nothing else of ours, old and new in turn, three times. No run failed or gave a wrong result, and none is left out.

## Keeping the instrument out of the gain

The published step went from 2,413 to 2,066 us, but **that is not the gain.** Three parts of the instrument changed too: the rig [answers only for verbs, and the fit leaves out stale turns](stale-turns.md), and the model warms up for 12 steps where it had 8.
So the old code was built with the new rig, and measured with the new scripts and warm-up. It then reads 2,284 us. Each run's turns were fitted twice, with the stale ones and without.

## The engines' costs

`benchmarks/rig/engine_costs.py`, among 256 nodes. Each code has the pieces that it chooses: 32 KiB for the old, and 44 for the new, which is a9eeab2f. Microseconds, unless the row says otherwise:

| | old | new |
|---|--:|--:|
| An end of a message, all told | 5.0; 5.0; 4.6 | 4.4; 4.3; 3.5 |
| the same, with every turn | 6.7; 6.7; 6.2 | 6.1; 6.0; 4.5 |
| The engines, in a step | 3,311; 3,338; 3,034 | 2,423; 2,340; 1,885 |
| the same, with every turn | 4,431; 4,438; 4,114 | 3,337; 3,240; 2,438 |
| The ranks, in a step | 14,091; 13,366; 12,601 | 10,665; 9,932; 8,654 |
| Stale turns, % | 41; 39; 40 | 47; 44; 44 |
| A take, in copies | 2.27; 2.11; 2.18 | 1.11; 1.18; 1.03 |
| A seal, in copies | 0.54; 0.53; 0.55 | 0.70; 0.78; 0.72 |
| A fold, over the kernel alone | 1.06; 0.98; 1.01 | 0.78; 0.83; 0.73 |
| A sum, likewise | 1.58; 1.62; 1.58 | 1.31; 1.41; 1.16 |
| A rank's claim | 2.4; 2.1; 1.9 | 2.5; 2.5; 2.0 |
| memcpy, GB/s | 5.4; 5.3; 5.8 | 5.1; 5.7; 5.7 |

A seal now includes streaming a sum to its place. The third round was the quickest for both codes, so the host moves these figures by more than a tenth.
The other schedules were measured on the new code only. An end cost:

| grid | with every turn | grid-agreed | binomial | doubling | halving |
|--:|--:|--:|--:|--:|--:|
| 4.7; 4.6; 3.7 | 6.9; 6.3; 4.6 | 4.3; 3.9; 3.1 | 3.7; 3.7; 3.3 | 4.7; 4.0; 3.7 | 4.7; 3.8; 3.8 |

`machines/costs/engine.toml` has the means of the three runs, without stale turns.

## The modelled step

`karsvik` on 8,192 ranks, with seed 4711, which nothing was tuned on: 4 steps after 12. Each table was played by its own build. Fixed is the grid with pieces of 64 KiB and rows of 8, after 2 steps.

| us | each run's table | their mean table | each, with every turn | their mean table |
|---|--:|--:|--:|--:|
| old | 2,302; 2,379; 2,317 | 2,284 | 2,621; 2,619; 2,500 | 2,588 |
| new | 2,132; 2,072; 2,001 | **2,076** | 2,255; 2,247; 2,003 | **2,157** |
| fixed, new | 1,946; 1,916; 1,842 | 1,898 | 2,035; 1,981; 1,862 | 1,943 |

Four steps are few: the old code's mean table reads lower than any of its three. Against the median of those, the gain is 11%.
Much of it is [that of the longer pieces](cheap-messages.md). Fixed shares the cheaper takes and transport, and its published step fell from 2,314 to 1,903 us, instrument included. Its published lead has grown from 4% to 8%; the old fixed was not measured with the new instrument.

The other published rows, from `benchmarks/modelled.py` on 23a3fc86. **These pairs include the change of instrument:**

| us | Latecomer, before | now | fixed, before | now |
|---|--:|--:|--:|--:|
| `karsvik` | 2,413 | 2,066 | 2,314 | 1,903 |
| `one-late` | 2,422 | 2,063 | 2,313 | 1,936 |
| `calm` | 2,372 | 1,940 | 2,129 | 1,664 |
| `slow-link` | 2,369 | 2,028 | 2,125 | 1,760 |
| `slow-links` | 2,373 | 1,944 | 2,130 | 1,692 |
| `karsvik` at 7 GB/s a core | 3,122 | 2,473 | 3,197 | 2,420 |
| Blocking calls, private buffers | 3,545 | 2,959 | 3,200 | 2,643 |
| Nonblocking, private | 2,733 | 2,312 | 2,562 | 2,121 |
| `MPI_Alloc_mem` | 2,451 | 2,116 | 2,399 | 1,987 |

Fixed was also offered pieces of 44 KiB, and kept 64. On slow cores we had been ahead of it, and are not now. `slow-link` costs both about 90 us more than `calm`, where it had cost nothing.
The other `modelled-*.csv` files were not made again.

## The real step

`benchmarks/compare.py fast --repeats 1 --seed 4711`: 32 ranks, 40 steps. The new code is 23a3fc86. Communication in ms, for each run:

| nodes | workload | old | old, library buffers | new | new, library buffers | Open MPI 4, ring | 4, Rabenseifner | Open MPI 5, ring | 5, Rabenseifner |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `calm` | 6.8; 4.8; 5.0 | 2.2; 1.8; 2.3 | 5.2; 5.2; 4.8 | 1.7; 1.6; 1.8 | 8.1; 9.4; 10.8 | 10.0; 10.0; 11.1 | 10.4; 8.6; 10.0 | 12.3; 9.9; 11.0 |
| 1 | `one-late` | 4.3; 2.2; 2.5 | 0.8; 0.8; 0.8 | 2.5; 2.3; 2.5 | 0.4; 0.7; 1.2 | 9.7; 7.5; 8.4 | 7.2; 6.4; 6.8 | 8.5; 7.8; 10.2 | 7.3; 6.1; 6.9 |
| 4 | `calm` | 13.8; 9.4; 9.1 | 10.6; 5.1; 4.9 | 7.9; 7.4; 7.8 | 4.3; 4.0; 4.1 | 12.8; 12.3; 12.0 | 10.5; 11.1; 11.8 | 12.4; 12.4; 10.9 | 11.9; 11.5; 14.2 |
| 4 | `one-late` | 10.7; 5.6; 5.6 | 5.0; 3.7; 3.1 | 4.3; 4.1; 4.1 | 2.1; 1.7; 2.0 | 11.0; 10.5; 11.0 | 7.7; 10.3; 7.9 | 11.0; 10.3; 10.0 | 8.3; 8.1; 8.1 |
| 16 | `calm` | 21.7; 18.8; 20.7 | 19.2; 13.7; 14.7 | 13.1; 13.2; 14.2 | 9.0; 10.7; 9.5 | 13.7; 15.4; 14.9 | 18.6; 39.6; 16.9 | 13.6; 15.6; 15.5 | 18.0; 19.0; 21.1 |
| 16 | `one-late` | 20.1; 16.4; 18.3 | 12.1; 12.5; 13.1 | 9.3; 9.2; 9.9 | 7.0; 6.5; 7.7 | 12.9; 13.4; 13.3 | 11.5; 12.7; 12.3 | 11.9; 12.5; 13.2 | 11.4; 11.5; 12.7 |

- The host took cores away during the old code's first run: they waited for 27 s in all, against 6 s in the new code's first and under 1 s in the others. The gains on 4 and 16 nodes stand without that run.
- On one node, the new code with private buffers is within the old code's range.
- On 16 nodes with nobody late, we were ahead of the best peer in each round, but by only 3%, 14% and 5%.
- The peers ran beside the new code only, and only with these nonblocking settings, to save time. They had won every row of the last full comparison, which had four more settings, UCC and MPICH 5.

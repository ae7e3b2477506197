# Why did the model predict the rig too slow?

**Decision.** Two figures of the rig's calibration and the fixed schedules' costs were wrong, and are corrected. The simulator itself is unchanged, and nothing was fitted.
**None of this is a gain.** One correction takes away [our modelled lead over the fixed grid](#the-table-and-the-step).

All real runs had 32 cores of a virtual EPYC (family 25, model 1) that ran nothing else of ours, and checked every result.

## The trace

[All nine predictions](the-final-figures.md#the-rig) were 18 to 48% too slow. We suspected the engine's costs, which are measured in slow motion.
So we turned the table's own timers on in those very jobs, at full speed. `grid-agreed` on `one-late`, in three rounds:

| | real | as modelled |
|---|--:|--:|
| The table's memcpy, GB/s | 4.8; 4.9; 4.8 | 3.3; 3.7; 3.3 |
| Folds, nominal GB/s | 6.7; 7.1; 6.9 | 5.0; 5.6; 5.0 |
| Sums | 5.2; 5.6; 5.7 | 3.6; 4.1; 3.7 |
| Seals | 7.9; 8.4; 8.4 | 5.9; 6.6; 6.0 |
| Takes | 4.7; 5.1; 5.3 | 3.5; 3.9; 3.5 |
| The plain grid's seals | 7.9; 8.1; 7.8 | 2.5; 2.8; 2.5 |

The table's ratios to memcpy were right within about a tenth, but for the last row. An end of a message took 1.8 to 4.6 us in the 18 jobs, which brackets the table. There were three faults.

1. **The memory was a third too slow.** Calibration doubled memcpy's rate, but a plain store also reads what it overwrites. All nodes together got 54 to 63 GB/s, where a copy that writes past the caches shows 86 to 97.
   That alone set `calm`, which is why it read the same for all three schedules. Making the modelled cores half as quick again moved it by 1 to 2%.
2. **The wait for that memory was charged twice.** A core's speed came from folds on all nodes at once, which fill the memory. The model then queued the same bytes again. That figure was not the table's unit either.
   It is now the table's own memcpy, timed while one node folds and the others spin.
   We first timed that memcpy with all nodes folding. It read 2.7 to 2.9 GB/s, and made every prediction worse.
3. **The plain grid paid for page faults.** Its partials are not mapped ahead, as the exact sums' are, so a rank's first seal at each place takes 37 us for 6. With eight ranks that goes on for some 30 steps, and the table timed steps 8 to 18.
   Worse, a fixed schedule's short sum counted as a second vector, so its timing began at step 4. The warm-up now has 30 steps, and steps are counted rightly.

| seals, in copies, in steps | 4 to 7 | 8 to 11 | 12 to 18 | 19 to 30 | 31 to 42 | 43 to 54 | the old table |
|---|--:|--:|--:|--:|--:|--:|--:|
| `grid` | 1.98 | 1.46 | 0.95 | 0.69 | 0.57 | 0.50 | 1.335 |
| the library | 0.64 | 0.56 | 0.55 | 0.56 | 0.55 | 0.59 | 0.590 |

Short real runs of `--baseline grid` on nodes of eight still have those faults.

## The check

The first two corrections were chosen before these runs. Three rounds on a fresh machine, each with both calibrations, then the predictions from the old table, then the runs: seeds 81001, 81021 and 81041. Exposed us:

| | | real | old calibration | new | and the new table | errors of the medians |
|---|---|---|---|---|---|--:|
| `calm` | library | 2,168; 2,159; 1,887 | 2,445; 2,460; 2,582 | 1,684; 1,940; 1,596 | 1,715; 1,953; 1,629 | +14%, -22%, -21% |
| `calm` | grid | 2,019; 2,074; 1,870 | 2,414; 2,413; 2,532 | 1,965; 2,006; 1,923 | 1,877; 1,989; 1,824 | +20%, -3%, -7% |
| `calm` | grid-agreed | 2,092; 2,206; 2,105 | 2,475; 2,478; 2,596 | 2,008; 2,086; 1,973 | 1,916; 2,021; 1,869 | +18%, -5%, -9% |
| `one-late` | library | 1,260; 1,158; 1,072 | 1,375; 1,366; 1,446 | 1,005; 1,050; 985 | 1,049; 1,077; 1,034 | +19%, -13%, -9% |
| `one-late` | grid | 1,236; 1,177; 1,176 | 1,879; 1,730; 1,802 | 1,534; 1,558; 1,520 | 1,389; 1,390; 1,360 | +53%, +30%, +18% |
| `one-late` | grid-agreed | 1,677; 1,454; 1,297 | 1,895; 1,764; 1,805 | 1,641; 1,609; 1,625 | 1,511; 1,526; 1,495 | +24%, +12%, +4% |
| `karsvik` | library | 1,200; 1,095; 1,021 | 1,378; 1,372; 1,448 | 1,027; 1,072; 999 | 1,063; 1,087; 1,049 | +26%, -6%, -3% |
| `karsvik` | grid | 1,302; 1,293; 1,156 | 1,879; 1,733; 1,802 | 1,534; 1,558; 1,522 | 1,389; 1,404; 1,360 | +39%, +19%, +7% |
| `karsvik` | grid-agreed | 1,453; 1,448; 1,320 | 1,897; 1,765; 1,805 | 1,641; 1,611; 1,631 | 1,519; 1,530; 1,507 | +25%, +13%, +5% |

**Seven of nine are within 15%, where one was. That is still a miss.** The calibration alone gives six. The library is too quick, [as it was before](rig.md#last-try-at-8b21fb6f), which we did not trace.
One speed cannot suit every case: the real memcpy ran at 3.7 to 4.3 GB/s with nobody late and 4.2 to 5.1 with a late rank, and calibration now gives 5.8 to 6.0.
Real cores slow down gradually as the memory fills, and the model's only once it is full.

The last predictions were made after the runs, from the same calibrations.
`latecomer calibrate` also doubles memcpy's rate for a node's memory. We left that, having no runs over TCP to judge it by.

## The table and the step

The rule was fixed beforehand: of [three runs](../benchmarks/results/engine-costs-runs.csv), a schedule's section is the median one by the time of engines and ranks, whole. `binomial` and `doubling` were not measured again.

| us for an end of a message | old table | the three runs |
|---|--:|---|
| the library | 3.04 to 4.12 | **3.72**; 3.72; 3.41 |
| `grid` | 3.64 to 4.48 | 4.16; 4.16; **4.28** |
| `grid-agreed` | | **3.63**; 3.95; 3.73 |
| `halving` | | **4.75**; 4.81; 4.42 |

The engine's path is the same, so we put the rise down to the host. In two of the library's runs, the chosen one among them, the script warned of slow peers.

*Modelled:* `karsvik`, 8,192 ranks, seed 61401, played by 0bf2be43.

| us | library | fixed grid |
|---|--:|--:|
| The old table | 1,806 | 1,847 |
| The same, with only the grid's seals corrected | 1,806 | 1,794 |
| The new table | 1,838 | 1,798 |

3ebf1b7b gives the same last row, and [the other cases](../benchmarks/results/modelled-targets.csv). On nodes of eight, the library's all rose by 2 to 6% with its dearer costs.

## A cheaper message

Nothing was gained. Link-time optimisation and `-fno-plt` are [already in the build](one-record-a-write.md), and these machines still have no counters.
Of 5,202 samples within one engine's busy turns, among 16 nodes on a busy EPYC of family 26, no function had over 4%. The dearest instruction, at 3.6%, is the first touch of a landed trailer, which only [another format](cheap-messages.md) would spare.

A rank's claim and publication cost 3 us a piece, in locked instructions on shared lines, one after another. Fetching those lines together is the next thing to try. It was not timed.

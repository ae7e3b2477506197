# Where the modelled step's time goes

**Modelled, `karsvik` takes 1,843 us on 8,192 ranks by default, and 1,637 from scripts. The goal of 1,500 is missed, and the hardware needs about 1,393.** With a newer processor's costs of bytes they take 1,962 and 1,783.
Scripts are not libfabric's default, since [real runs are slower from them](slot-carrier.md).

[The last section](#the-last-figures) has those runs. **Those before it are of 4ca42234,** with pieces of 22 KiB and a cheaper table, where scripts took 1,607 us:

    latecomer workload karsvik w --steps 200 --seed 8101
    latecomer sim w --machine karsvik --scripts short,long,halo -w 6 --steps 34 --phases

That is the mean of the seeds 8101 to 8103, which nothing was tuned to: 1,604, 1,610 and 1,606. Nothing is forced, and no result was wrong. Rows cost [what the replay measured](replay.md) in its fourth series, and bytes and calls what `engine.toml` says.
On seed 7101, where the step took 1,648 us before, it takes 1,592, by [a stricter table](the-closing-agreement.md#a-wrong-guess-that-the-table-was-fair-to-it). All runs came before the library's halos changed.

## The least that the hardware needs

| | us | How it is counted |
|---|--:|---|
| the late rank arrives | 1,100 | 700 of compute, and 400 late |
| with idle links | 1,273 | Every element depends on that rank, so each node has still to receive 4 MiB and their headers at 200 Gb/s, after one crossing of the switches. |
| **with the bursts** | **1,390 to 1,396** | The same for the node whose link the bursts hit hardest in that step, since no rank may return before it has the result. Cores, halos and the agreement are free. Packing could take an eighth off the bytes. |

## The step

Seed 8101. Times count from the end of the step before. Phases overlap, so the cores' shares are those since the 90% mark of the row above, up to this row's. An idle core waits for the first of the five things that its node lacks.
The last two columns say how many of the last 1% of the nodes had the late rank, or other traffic on their link. One node is 9% of those.

| Phase | half, us | 90% | last | Cores, %: program | calls | sums | posts | takes | wait for own ranks | addends | late rank | results | commit | Last 1%, %: late rank | burst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| compute | 695 | 698 | 1094 | 99 | 1 | | | | | | | | | 9 | 3 |
| halo | 824 | 830 | 1180 | | 30 | 41 | 6 | 22 | | 1 | | | | 9 | 2 |
| way up | 1247 | 1306 | 1423 | | 3 | 53 | 6 | 30 | | 6 | | 2 | | 2 | 3 |
| scalar | 1315 | 1322 | 1347 | | 4 | 52 | 6 | 30 | | 5 | | 3 | | 0 | 21 |
| way down | 1488 | 1504 | 1536 | | 1 | | 4 | 37 | | | | 50 | 7 | 0 | 8 |
| agreement | 1595 | 1597 | 1599 | 1 | 3 | | | 1 | | | | 1 | 94 | 0 | 1 |

## What stands in the way

Of the 214 us over the floor, 146 pass before the last result, 63 in the agreement, and 5 in the return. Two limits meet, and the size of a piece trades one for the other.

- **The depth of the pipeline.** In a trace with pieces of 32 KiB, the late node's first fold ended 33 us after the late rank came, of which 23 were its three calls. Its stream took 194 us. Each piece then needed about 110 to pass its root and three levels.
  Some burst always begins at the worst moment, halfway through that stream, and lasts to the end.
- **The cores on the way up.** They are busy for 92% of it, and it ends 150 to 320 us after the late rank has come. Shorter pieces make the pipeline shallower, but each costs 7 us in rows.

So cheaper rows are the way on, and [we did not find them](replay.md#what-it-found-and-what-each-change-gained). With every row at half its cost, the step took 1,534 us in pieces of 16 KiB.

## What each change gained

Seed 9301, over three or four steps, with pieces of 32 KiB and the third series. Allow 7 us.

| In the code | us |
|---|--:|
| before | 1,652 |
| + [a lopsided forest for the votes](the-closing-agreement.md) | 1,627 |
| that, and the poster folds between its turns | 1,627 |
| that, and a root sums ahead of the late addend | 1,622 |
| all three | **1,604** |

| Tried on top of those, as patches of the model | us |
|---|--:|
| The poster plays any row, not only its own folds | +3 |
| A window of 128, 384 or 512 KiB, not 256; 512 with two writes to a peer | +62; +7; +13; +9 |
| Rows of 8 | +1 to +4. With later tables -10 and +22. |
| The late input goes raw, and the early ranks' sum ahead of it (a bound) | -6 |
| Bursts spare a node's sending (a bound on handing its fan-out to a neighbour) | -20 |
| A call costs 1.5 us, not 4.9, and a result is passed on before it is unpacked (a bound) | -32 |
| Every row at half its cost, with 32, 22 and 16 KiB | -47; -60; -74 |
| All four of those, with 22 KiB | -103, to 1,504 |

**A wrong choice: pieces of 22 KiB.** With a trial table of the replay they gained 23 us on seed 9301, and went in. With the series that counts and seed 8101 they gain 3, and cost private buffers 69.
Real runs prefer longer ones too. So [we went back](#pieces-of-32-kib).

## The issue's table

Seed 8101, and two to ten steps for all but the first two rows. Allow 20 us.

| | the engine at 90f3ae10 | scripts | the goal |
|---|--:|--:|--:|
| `karsvik` | 1,846 | **1,607** | 1,500 |
| the slowest of those 102 steps | | 1,699 | 1,600 as the 99th percentile of 200 |
| with `engine-family-26.toml`, whose folds are dearer | 1,953 | 1,759 | |
| `one-late` | 1,819 | 1,547 | 1,450 |
| `calm` | 1,795 | 1,516 | 1,350 |
| `slow-link` | 1,888 | 1,525 | 1,450 |
| private buffers | 2,228 | 2,128 | 1,900 |
| nodes of 64 | 2,183 | 1,918 | 1,900 |
| ahead of the exact, agreed grid on the same transport | | **164**, met | 90 |
| 65,536 ranks over 8,192 | 1.075 | **1.36** | 1.05 |

The grid is `--disable stepping-out`, and took 1,768 us in the better of 22 and 32 KiB. The plain grid cannot be played from scripts. It agrees on nothing, and so may well be quicker.
**65,536 ranks took 2,190 us,** in two steps with a forced plan. There a node has more streams than the 512 that get slots, so some messages go as frames, and the late rank's halo ends 300 us later. We have not traced that.

## Pacing

Scripts have only the fixed window above. On the engine, the online pace gains nothing over a fixed one, for the step or for another communicator's short sums. This is `karsvik` on 1,024 ranks, over 20 steps of seed 8101, with `--victim-us 100`:

| `--pacing` | `auto` | `off` | 128K | 256K | 512K | 1M |
|---|--:|--:|--:|--:|--:|--:|
| the step, us | 2,023 | 2,009 | 2,049 | 2,017 | 2,016 | 2,018 |
| a short sum's median | 213 | 229 | 213 | 229 | 221 | 217 |
| its 99th percentile | 311 | 287 | 287 | 295 | 295 | 295 |

## What the figures leave out

- A plan's first call, and a node's first stepping out, [which is slow](stepping-out.md#what-it-costs). In `karsvik` each node is late once in 1,024 steps.
- Halos are writes outside the window here. The library has no slots for them yet.
- Idle looks are free, a landing write wakes sleepers, and any waiting rank posts for a late first rank, where the library's engine thread does.
- The replay has no late node, so stand-ins and late addends cost what other rows do. Calls cost what they did on the engine.
- **The model has not been checked against real runs of scripts.** On the rig they are slower than the engine, where the model has them quicker.

## The last figures

    benchmarks/modelled.py run goals

[The rows](../benchmarks/results/modelled-goals.csv) are of dd2af8ce, and those of long scripts with 32 KiB and [the fifth series](replay.md). On 512 ranks, de78814a gave the same times to the nanosecond, for the default, scripts and the fixed grid.
The seeds are 61401 to 61403 for the first row, and 61401 for the others. Nothing was tuned to them, and no result was wrong.

| us | default | scripts | the goal | plain grid |
|---|--:|--:|--:|--:|
| `karsvik` | 1,843 | 1,637 | 1,500 | 1,801 |
| with `engine-family-26.toml` | 1,962 | 1,783 | | 1,885 |
| over 200 steps: the mean; the 99th percentile; the slowest | 1,853; 2,103; 2,322 | 1,638; 1,772; 1,833 | 1,600 for the second | |
| `one-late` | 1,822 | 1,623 | 1,450 | 1,795 |
| `calm` | 1,793 | 1,545 | 1,350 | 1,560 |
| `slow-link` | 1,895 | 1,594 | 1,450 | 1,687 |
| private buffers | 2,227 | 2,109 | 1,900 | 2,021 |
| nodes of 64 | 2,183 | 1,967 | 1,900 | 2,171 |
| ahead of the exact, agreed grid on the same transport | **191**, met | **141**, met | 90 | |
| 65,536 ranks over 8,192, three steps with one plan | 1.08 | 1.16 | 1.05 | |

**Every other goal is missed.** Each grid had one plan and was not tuned again, which flatters those two leads. The plain grid's had been the best of three in all of these cases but the second, which is new.
The default's column still has the engine's halo and scalar, which the library has no longer. With both as scripts over slots, seed 61401 takes 1,831 us for 1,839.

### Pieces of 32 KiB

Seed 9301, in rows of 16, over five steps of `karsvik` and three of `one-late`:

| Pieces | Table | `karsvik` | `one-late` |
|---|---|--:|--:|
| 22 KiB | series 5, of 22 KiB | 1,666 | 1,652 |
| 32 KiB | series 5, of 32 KiB | **1,631** | **1,621** |
| 32 KiB | that, but a control message is posted in series 4's 1.23 us, and not 2.38 | | 1,557 |
| 32 KiB | series 4, which is of 22 KiB and so too kind | | 1,510 |

**So the longer pieces gain 31 to 35 us, and yet the published step rose from 1,607 to 1,637.** The new series is dearer, and by its rule the last one counts. With it, the old pieces would have read about 1,670.
The model is that sensitive: two tables of one processor put `one-late` 110 us apart. Over half of that is the posting of control messages, of which a node that steps out sends 78 notices.

### Wrong guesses

- **That six steps are warm-up enough.** A job begins with rows of 32, and has its own plan from the eighth step. With two steps of warm-up, both lengths were really 32 KiB, and the shorter seemed 39 us quicker by its table alone.
  The command at the top of this page has six, so we infer that 1,607 and its slowest step included one such step in each run.
- **That the notices' posting is what 65,536 ranks pay for.** A late node sends 526 there. But with control messages posted for nothing, the step takes 1,916 us for 1,922, and on 8,192 ranks 1,627 for 1,657.
  Of the 265 us that the larger job loses, the critical path has 202 more in cores that send or receive, and 94 more in control messages. A root there has over 1,000 streams for the 512 that get slots, so frames remain the suspect. That is not shown.
  The ratio fell from 1.36, but the seed, the pieces and the table all changed, and three steps are few.

### Not done

1. One stream for all notices, and one for all late addends. Several senders would share a stream, so it needs its own model check.
2. Cheaper notices: the late node could tell its row alone, whose members tell the other rows already.
3. Predict the rig's runs of scripts, and find why they are slow. No stepping out in a single row, where [it loses there](slot-carrier.md).
4. Time a call on this path. It is 20 us of the step, and nothing has measured it.
5. Play the library's halo in the simulators, as it goes by default.

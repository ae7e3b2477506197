# Where the modelled step's time goes

**Modelled, `karsvik` takes 1,607 us on 8,192 ranks from scripts. The goal of 1,500 is missed, and the hardware needs about 1,393.** With a newer processor's costs of bytes it takes 1,759.
Scripts are not libfabric's default, since [real runs are slower from them](slot-carrier.md). The engine took 1,846.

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
Real runs prefer longer ones too. The figures for 32 KiB rest on one trial of the replay, so run a series with `--piece-bytes 32768` and go back.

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

## Next

1. Pieces of 32 KiB again, and no stepping out in a single row, where [it loses on the rig](slot-carrier.md).
2. Predict the rig's runs of scripts, and find why they are slow.
3. Time a call on this path. It is 20 us of the step, and nothing has measured it.
4. One stream for all notices, and one for all late addends. That would shorten every look, and mend the largest jobs.

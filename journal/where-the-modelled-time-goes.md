# Where the modelled step's time goes

**Modelled, `karsvik` takes 1,648 us on 8,192 ranks from scripts. The goal is 1,500, and the hardware needs 1,396.** The engine takes 1,846, and the exact, agreed grid on the same transport 1,761.

    latecomer workload karsvik w --steps 200 --seed 7101
    latecomer sim w --machine karsvik --scripts short,long,halo --steps 20 --phases

Nothing is forced, and no result was wrong. The slowest of the 20 steps took 1,691 us. Rows cost [what the replay measured](replay.md) in its third series, and bytes what `engine.toml` says.
These runs were made before owners sent their results to the next node first.

## The least that the hardware needs

| | us | How it is counted |
|---|--:|---|
| the late rank arrives | 1,100 | 700 of compute, and 400 late |
| with idle links | 1,273 | Every element depends on that rank, so each node has still to receive 4 MiB and their headers at 200 Gb/s, after one crossing of the switches. |
| **with the bursts** | **1,396** | The same for the node whose link the bursts hit hardest in that step, since no rank may return before it has the result. Cores, halos and the agreement are free. Packing could take an eighth off the bytes. |

## The step

Times count from the end of the step before. Phases overlap, so the cores' shares are those since the 90% mark of the row above, up to this row's. An idle core waits for the first of the five things that its node lacks.
The last two columns say how many of the last 1% of the nodes had the late rank, or other traffic on their link. One node is 9% of those.

With [stepping out](stepping-out.md), 1,648 us:

| Phase | half, us | 90% | last | Cores, %: program | calls | sums | posts | takes | wait for own ranks | addends | late rank | results | commit | Last 1%, %: late rank | burst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| compute | 680 | 692 | 1080 | 98 | 2 | | | | | | | | | 9 | 3 |
| halo | 799 | 814 | 1160 | | 22 | 46 | 6 | 23 | | 3 | | | | 9 | 2 |
| way up | 1203 | 1247 | 1297 | | 1 | 53 | 4 | 19 | | 19 | | 5 | | 5 | 5 |
| scalar | 1296 | 1309 | 1335 | | 21 | | 5 | 56 | | | | 18 | | 0 | 22 |
| way down | 1434 | 1472 | 1522 | | 1 | | 3 | 39 | | | | 36 | 20 | 1 | 15 |
| agreement | 1622 | 1634 | 1643 | 5 | 3 | | | 1 | | | | 1 | 90 | 0 | 3 |

Before it, 1,761 us. That is `--disable stepping-out`, with the cheaper rows of `scripts-fixed-grid.toml`:

| Phase | half, us | 90% | last | Cores, %: program | calls | sums | posts | takes | wait for own ranks | addends | late rank | results | commit | Last 1%, %: late rank | burst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| compute | 672 | 689 | 1072 | 97 | 3 | | | | | | | | | 9 | 4 |
| halo | 811 | 830 | 1160 | | 15 | 54 | 8 | 22 | | 2 | | | | 9 | 2 |
| way up | 1187 | 1244 | 1483 | | 1 | 49 | 4 | 13 | | 21 | | 11 | | 1 | 5 |
| scalar | 1309 | 1327 | 1346 | | 14 | | 4 | 25 | | 4 | | 53 | | 0 | 15 |
| way down | 1570 | 1583 | 1622 | | 1 | | 3 | 22 | | 1 | | 68 | 5 | 0 | 3 |
| agreement | 1727 | 1745 | 1756 | 8 | 3 | | | | | | | 1 | 88 | 0 | 1 |

## Why the last were last

| Phase | The last | Of the 252 us over the floor |
|---|---|--:|
| halo, scalar | The late rank's node and neighbours. Both end long before the vector. | 0 |
| way up | Cores are the limit, so most nodes end it 100 us *after* the late rank has come. The late node then still sends. Without stepping out, the sums above it end 190 us later. | |
| way down | Few of the last have a burst of their own. We take the rest for those who get a piece through such a node: the critical path has 253 us on links and in queues. | 126, with the way up |
| agreement | The leaves of its tree. It has three hops up and two down, whose rows are cold, and one rank posts 32 writes at each level down. | 121 |
| return | | 5 |

## What was tried

Each is a change to `karsvik` by itself, over three or four steps, with the replay's second series, which is 22 us dearer. Allow 20 us.

| | us |
|---|--:|
| Pieces of 32 KiB, not 16, on 1,024 ranks: **kept** | -139 |
| 22, 44 or 64 KiB, not 32 | +40; +4; +56 |
| Rows of 8, not 16 | -7 |
| Commits descend with a fan of 12, not 32 | -10 |
| A prototype's costs of rows, with 16 KiB: 1,550, and 1,634 without stepping out | -122 |
| Rows that cost nothing, with 16 KiB: 1,508 | -164 |

So **cheaper rows alone do not reach the goal.** We had guessed 16 KiB from the small model, whose rows cost a third of the real ones.
On a card the shape is now a constant, and arrivals shape the tree only through stepping out.

## The other workloads

Two steps each, with `--row-nodes 16 --piece-bytes 32K -w 1`.

| | `one-late` | `calm` | `slow-link` |
|---|--:|--:|--:|
| the engine | 1,819 | 1,795 | 1,888 |
| **scripts** | **1,574** | **1,560** | **1,792** |
| the goal | 1,450 | 1,350 | 1,450 |

With private buffers `karsvik` took 2,047 us by the second series, for a goal of 1,900.

## What the figures leave out

- A node's first stepping out, [which is slow](stepping-out.md#what-it-costs).
- Halos are writes outside the window here. The library has no slots for them yet.
- Idle looks are free, a landing write wakes sleepers, and any waiting rank posts for a late first rank, where the library's engine thread does.
- Not played: a newer processor's costs of bytes, which cost the small model 58 us; 200 steps; nodes of 64; 65,536 ranks; and the plain grid, which agrees on nothing and so may well be quicker.

## Next

1. The agreement. Keep its rows warm, or let the last report go straight to the witnesses.
2. The way up. The poster's core is idle for two thirds of it.
3. A detector for a slow link, worth 210 us there.

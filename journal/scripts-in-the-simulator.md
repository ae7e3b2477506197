# Scripts in the simulator

**Decision.** `latecomer sim --scripts short,long` plays the library's own `Player`, builders and `slots::Poster`. The simulator adds only time, samples and costs
([`tools/sim/scripts`](../tools/sim/scripts/sim_players.hpp)). **Every figure here is modelled, and the costs of rows are a prototype's.** None belongs in the manual yet.

This page tells of the first runs. [Where the modelled step's time goes](where-the-modelled-time-goes.md) has the whole step, with measured costs.

## The problem

A small throwaway model put the exact, agreed grid on a table-driven transport at 1,650, 1,601 and 1,309 us for `karsvik`, `one-late` and `calm`. It had no values, no ledger and none
of our code. The question was what the real code makes of that design.

## The steps

    latecomer workload karsvik w --steps 20 --seed 7101
    latecomer sim w --machine karsvik --scripts short,long --row-nodes 16 --piece-bytes 16K -w 1 --steps 4

Mean step in us, with no wrong result. There is one seed, with four steps of `karsvik` and two of the others, so `karsvik` is rough: allow 30 us, and more in the row for 8,192 ranks.
The old path warms up for twelve steps and chooses its plan. At 8,192 ranks its figures are the published ones, of other seeds.

| | `karsvik` | `one-late` | `calm` |
|---|--:|--:|--:|
| 1,024 ranks, the old path | 1,724 | 1,695 | 1,640 |
| 1,024 ranks, scripts | 1,748 | 1,681 | 1,427 |
| 8,192 ranks, the old path | 1,846 | 1,816 | 1,798 |
| **8,192 ranks, scripts** | **1,865** | **1,728** | **1,501** |

So scripts as they stand gain nothing on `karsvik`. The old path routes round a late rank, and these do not.

## The gap to the small model

Each row adds one change to the row above, at 8,192 ranks. **None of them is in the code:** the first two were patches of a line or two.

| | `karsvik` | `one-late` | `calm` |
|---|--:|--:|--:|
| scripts as they stand | 1,865 | 1,728 | 1,501 |
| three sets of slots, not two | 1,665 | 1,618 | 1,468 |
| the last rank posts, not the first | 1,687 | 1,631 | 1,375 |
| no halo at all (`--halo-bytes 0`), a bound on a halo from scripts | 1,653 | 1,594 | 1,305 |
| the small model, with a halo from its table | 1,650 | 1,601 | 1,309 |

1. **Two sets are too few, since every operation counts.** A step is a halo, a scalar and a vector. The poster holds back operation *k* + 2 until *k* has committed. So no node sends a piece
   before the halo has committed everywhere, which needs the late rank. Three sets only just fit this step, and lock half as much memory again. It would be better to count only the operations that use slots.
2. **The first rank has both the halo's engine and the card.** In a calm step its contributions wait for the halo's turns. With a late rank, moving the poster gains nothing: it costs 13 to 22 us.
3. The rest is the halo on the old engine. The last row but one flatters, as it also lacks the halo's copies and bytes, which the small model has.

## What is measured, and what assumed

| Cost | Source |
|---|---|
| Folds, sums, seals and takes for each byte; a call; all of the halo | Measured on the **old** path: `machines/costs/engine.toml` |
| Claiming a row, taking a message, posting a write | Measured on a **prototype**: `machines/costs/scripts.toml`. Nothing was timed on `src/script` or `src/slots`. |
| A row that only forwards, 0.5 us; the card's 0.25 us at each end | Assumed |
| The agreement's messages are writes into slots, which go first | Assumed. **The library's slots carry only pieces.** |
| A landing write wakes sleeping ranks; another rank posts while the first is away; the poster plays no row if five ranks wait | Assumed |
| Idle looks, contention for lines, building scripts, locks within a process | Not charged |

Messages are read from four inboxes in the order of their urgency, and not by `slots::Reader`, which needs real bytes in real slots: about 4 GB of touched pages at 1,024 nodes, by estimate.

## Two changes to the player

Neither was timed on real cores.

**A queue that nobody plays.** A player took another's folds only once its own had run out. But the poster plays no rows, and the first rank has the halos. Every sum needs a fold
from such a queue on some node, so no sum could start before the folds had ended. At 8,192 ranks, with the last rank posting through a simpler window that had no sets:

| | `calm` | `one-late` |
|---|--:|--:|
| own queue first | 1,434 | 1,696 |
| and the poster plays rows too | 1,427 | 1,696 |
| all folds in one queue | 1,360 | 1,613 |
| and two writes to each peer, 512 KiB in all | 1,356 | 1,613 |
| **a queue that is two rounds behind is anybody's** | **1,358** | **1,614** |
| one round; none | 1,358; 1,359 | 1,616; 1,612 |

One queue has all players contend for one line, which the model does not charge. The chosen rule reads one more line for each fold, and leaves ranks that keep pace their own pieces.

**A sum behind another's folds.** For TCP, sums then moved into the ranks' queues, and `calm` went back to 1,462. Over slots any rank takes the last addend, and it left the sum to its owner, who had folds to do first.
Now whoever brings the last operand makes the sum. At 1,024 ranks, with three sets and the last rank posting, that takes `calm` from 1,404 to 1,321, and leaves `one-late` at 1,593.

## Wrong guesses

- **That a poster needs a turn only after an order or a completion.** It also needs one after a commit, which frees a set. The first run with the real poster hung, and that is how the two sets were found.
  It did not say so: something kept making events, so the simulator's test for a step that never ends did not fire.
- **That the flat agreement would do for a first figure.** At 1,024 nodes it took `calm` to 2,601 us.

## Still to do

1. Let only operations that use slots take a set. Then the halo as a script, and stepping out.
2. Measure the rows' costs on the library's code, one real node against a recording of its peers.
3. The plan is forced above: the model's scripts observe no arrivals, so they choose none.
4. What `check_scripts` refuses: local completion and parts need the engine's thread as a player, and faults need resending. A message that outgrows its slot, as with `wide` data, needs the way over TCP.
5. To delete the old engine, keep `tools/sim/scripts` and `node/sim_ranks_playing.cpp`. The former reaches the ranks only through `OpenCall`, and takes the costs of bytes from `RankCosts`.

# Stepping out

**Decision.** One rule serves a late rank and a late node: the node sends its sum straight to the roots, and its row takes its duties.
[`stepping_out.hpp`](../src/script/stepping_out.hpp) states it in five lines. The script holds the rows and sends of every case, each with a *guard*, and the player judges the guards.
It is on over libfabric under `LATECOMER_SCRIPTS=long`, and over TCP only under `late`.

## The problem

A row waits for all that it needs. So a rank that is 400 us late holds up its row's sums, then two more levels, and its node has all its own duties left to do.
The old engine has seven mechanisms against that, and scripts had none: modelled `karsvik` took 1,865 us from scripts, and 1,846 on the engine.

## What each part gains

Modelled mean step in us, on 8,192 ranks, with [the measured costs of rows](replay.md) of the second series and no wrong result. Each row adds to the one above. All have early folds and the same transport.

    latecomer workload karsvik w --steps 200 --seed 7101
    latecomer sim w --machine karsvik --scripts short,long,halo --row-nodes 16 --piece-bytes 32K -w 1 --steps 4 [--disable stepping-out]

There is one seed, with four steps of `karsvik` and two of the others. Allow 20 us for `karsvik`, whose bursts differ from step to step. Choices were made on seed 9301.
[The whole step](where-the-modelled-time-goes.md) has later costs and more steps.

| | `karsvik` | `one-late` | `node-late` | `calm` | `slow-link` |
|---|--:|--:|--:|--:|--:|
| the exact, agreed grid | 1,793 | 1,767 | 1,931 | 1,601 | 1,796 |
| + the late sum goes straight to the roots (a patch) | 1,776 | 1,715 | | | |
| + its row sums and passes results on for it | 1,681 | 1,611 | | | |
| + packed results: **the code** | **1,672** | **1,613** | **1,801** | **1,590** | **1,819** |
| + a node that is told that its link is slow steps out (a patch) | | | | | 1,609 |

Passing results on and summing were not measured apart: one stand-in with both duties is the simpler script. With a prototype's costs, on 1,024 ranks without halos, packing gained 27 us.

## A slow link

A link that is slow from the start has no past to be compared with, so we had guessed that a detector needs the card's nominal rate. It does not: the other nodes are the measure.
The poster times each mebibyte that leaves while its window is full. The least such time of an operation goes with the report, and the commit brings the sum of all. A node that takes 1.75 times as long as the others, in three operations in a row,
then waits for its chance to step out, for as long as their links take for 4 MiB ([`link_health.hpp`](../src/protocol/core/link_health.hpp)). To the protocol that is just a node that lags, so the model covers it.

Modelled, `slow-link` fell from 1,745 us to 1,586, with pieces of 32 KiB. No node steps out under `bursts`, on 256 ranks. **It has not been seen to fire on real processes.**

| Not chosen | Why |
|---|---|
| The mean time of a write | The slow node's neighbours wait for it too, and a poster that folds sees its completions late. |
| The latest mebibyte, or their mean | By arithmetic a burst would then make some node of 1,024 step out in every other step. |

## Options

The first four were tried in a small throwaway model, on `karsvik`, where the fullest design took 1,495 us.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What goes to the roots? | The node's whole sum. Folds and presums stay as they are. | The early ranks' sum the usual way, and only the late input raw. That gains 8 us, and needs a second kind of fold. The model had seemed to say 29, but 21 of those were the packing, which it did only in that case. |
| How long does a node wait? | Not at all, so the rule has no clock. | 10 us after the row's addends have come: no difference. |
| Does a root sum its level before the late sum comes? | Yes, though every calm step pays a row more. It gains 23 us once the poster folds, and 5 without. | No, as at first: the small model had seen only 8 us in it. |
| Must the node still lack a rank? | No. It steps out if it has heard from its whole row before it has decided. | Yes. A whole late node then never steps out, since all its ranks come at once. On 1,024 ranks `node-late` took 1,870 us, and 1,631 with this and one other change, which gave a calm step 112. |
| How do rows change? | Guards on rows and sends, which the builder writes. | Routing in the player, which would have to know the grid. Or another script for each set of nodes that are out, built in mid-step. |
| Who hears of it? | Everybody: each member of the row tells a share. | Only the neighbours. But two nodes that are out must know of each other, and so must their stand-ins. |
| What ends the unused rows? | Nothing: a spare message that is sent is needed. Only notices and the addends to a node that is out may be unneeded, so the last row closes just those. | Settling every spare row, about 800 claims in each step. |
| How does a slow node get its row's one turn? | As any other, by waiting to hear from all. | The commit before names it, which needs a new field in the agreement. |

## Why every rank counts once

A node decides once, and each of its folds has two rows, of which the decision leaves one in force. So its sum takes one way. An addend that goes again to a stand-in was not summed by the first receiver,
since all of that node's sums are void. Each outcome carries its count, a root waits until the counts make all ranks, and `Player::make` asserts it.

| Check | Covers |
|---|---|
| `find_fault` | 1 to 70 ragged nodes and random plans, with no node out up to one in every row. |
| The player's random test | Pauses, loss, damage and duplicates, and again with nothing sent twice. Four planted bugs are caught. |
| [`stepping_out.pml`](../models/stepping_out.pml) | Two rows of two in 62,000 states, and seven planted bugs. By hand, before roots summed ahead: rows of three, in 8.9 million, and rows of two with a pause between publishing and sending, in 23 million. |
| `fault_sim --scripts --step-out --shares` | Kills, pauses and cuts. A node stepped out in 485 of 3,000 seeds with doubles, and none failed. |
| `runtime.stepping_out`, `..._over_slots` | Real processes with one or two late ranks. |

## Wrong guesses

- **That a stand-in's sum is enough for its parent.** The parent could then end without the notice, having sent the result to the node that is out, and the row would wait for ever.
  So the owner's sum and the stand-in's have a row each, and only the notice voids the first. It is `BUG_PARENT_NEEDS_NO_NOTICE`.
- **That the random test would miss no resend.** Its own `send_again` repaired the planted bug, so it now also runs without.
- **That it pays in any grid.** In a single row of 32 nodes, with pieces of 32 KiB, it gained nothing: 1,521 us against 1,514.

## What it costs

- **A node's first time is slow.** Its poster [asks each root for its slots](slot-carrier.md#choices) and links to it, and sends frames meanwhile. The model does not charge that, so its steps are those of a job in which every node has been late before.
- Spare messages need slots. In rows of under eight nodes, a vector of 4 MiB may leave some without, and those go over TCP.
- A late node whose ranks all compute decides only when the first enters.

## Over TCP

It gives right sums there, but **has not been timed on an idle machine,** and so is off. Compare `LATECOMER_SCRIPTS=long` with `late` on `one-late` and `calm`.
Nobody reads a late rank's connections, so an addend or a notice that is sent to that rank waits for it.

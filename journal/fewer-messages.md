# Fewer messages on a card

**Decision.** On a card a long vector goes in pieces of 64 KiB, through rows of 8. A late rank still joins at the root, although that no longer gains anything there. Dense results are no longer packed on a fast
link, since each one then costs a slot and a task on every node. Sizes that differ by level or by direction were worked out, and not built.

**Later:** halo blocks for one node have since come to [share a message](halo-bundles.md), owners [relay](relaying.md) for a late node, and nodes with stripes use [32 KiB](plan-rule.md#later-shorter-pieces-on-slow-sockets-and-with-stripes).

All figures are modelled mean steps in us: `karsvik.toml`, 8,192 ranks, library buffers, agreed completion, one seed, 4 to 6 steps. The
[engine's costs](cheap-engine.md) changed while we worked, so only figures of one table compare.

## The problem

A node's one engine has two deadlines. Before the late rank comes, it has 400 us for the halo, its contributions and its sums. Afterwards it must pass
on results as fast as the link carries them. With pieces of 16 KiB it meets neither. But every hop stores a whole piece before it forwards
it, and one core makes each sum, so long pieces have a long way.

## Long pieces

A node that passes a piece to k others keeps the last of them waiting for k pieces' time. With a flat 0.8 us for each end of a message:

| | `one-late` | `karsvik` |
|---|--:|--:|
| 32 KiB, rows of 8 | 1,446 | 1,506 |
| 44 KiB, rows of 8 | 1,429 | 1,518 |
| 44 KiB, rows of 4, levels of 4 | 1,426 | 1,508 |
| 64 KiB, rows of 16 | 1,529 | 1,615 |
| 64 KiB, rows of 8 | 1,452 | 1,531 |
| 64 KiB, rows of 4, levels of 4 | 1,449 | 1,519 |

So we first chose 44 KiB. With measured costs, of about 1.1 us an end besides the provider, the first deadline is the one that is missed:

| pieces, KiB | 44 | 52 | **64** | 74 | 86 | 94 |
|---|--:|--:|--:|--:|--:|--:|
| `karsvik` | 1,716 | 1,662 | **1,630** | 1,690 | 1,840 | |
| with slots of 124 KiB instead of 80 | | | 1,626 | 1,623 | 1,635 | 1,663 |

A sum that fits no slot must be offered first, so the rule never goes above 64 KiB. Larger slots would gain nothing: the sums become the delay.

## The final costs undid two choices

Until [the last measurement](engine-costs.md), rows of 4 were level or ahead, and joining at the root saved 50 us. But the late node asks each of 64 roots for a slot
first, and among 256 real peers a request and its answer cost it 3.6 us. That is more than its sums ahead take.

| `karsvik`, 64 KiB | rows and levels of 4 | of 8 |
|---|--:|--:|
| joining at the root | 1,825 | 1,797 |
| the same, without asking, so that each piece is offered | 1,904 | 1,869 |
| **through the row** | 1,775 | **1,747** |

So 590f4f6 switched the shortcut off for such jobs. But one step's record showed where the loss was: when the late rank came, its node still prepared the way to the roots of all
pieces that had not gone ahead, and the first late piece left 110 us after the arrival. Among more than 64 nodes, those pieces now stay on the usual way. With that, over three new seeds of 8 steps:

| | joining at the root | through the row |
|---|--:|--:|
| `karsvik` | 1,767, 1,766, 1,759 | 1,757, 1,758, 1,766 |
| `one-late` | 1,724, 1,730, 1,730 | 1,705, 1,714, 1,700 |

The main job ties, and the requirements ask for late ranks to join near the root, so it is on again. That costs `one-late` 22 us. A root could grant the slot unasked, but it hears of the late node too late.
Trees of 6 or 8 for the reports, and thirds in place of quarters for the commit, moved `karsvik` by under 10 us.

## Packed results

[Packing](packing.md) saves an eighth of the link, which is the limit in a burst. At first the model still showed that gain, but it charged a
packed result like a plain one. A plain one is written into its final place with no head. A packed one needs a slot, a head and a task, as a contribution
does. At half the costs of that hour, with pieces of 48 KiB:

| | `karsvik` | `one-late` |
|---|--:|--:|
| packed, charged as plain | 1,544 | |
| packed, charged as a slot write (da5bb6d) | 1,566 | 1,513 |
| **plain** (948c448) | 1,570 | 1,483 |

A late rank's input is still packed, and so are zeros, and everything on a slow link. A second window for packed results, which waiting ranks
unpack without the engine, could win back about 25 us. A write's mark has no room for their length.

## Other trials

- **A late owner names its substitute** in the sum that it sends up, so that results do not pass through its link. `one-late` went from 1,483 to 1,469 in rows of 4
  and from 1,479 to 1,475 in rows of 8, and `karsvik` gained 3 to 6. That is not worth a field in every contribution.
- **More sums ahead in flight,** 8 and not 4, was kept. A card counts a payload until it is acknowledged, so the late node sent one every 3.8 us, and had not
  finished when its rank came. The evidence is weak: with 12, four cases changed by 10 us less to 8 more.

## Worked out, and not built

- **Results in halves, or contributions in pairs.** A result's way down would be about 12 us shorter, for twice the messages after the arrival. The engine has no room for them.
- **Merging neighbouring results in the outbox** whenever it falls behind. An owner's pieces are not adjacent in memory, and the backlog that would set it
  off is as long a delay as the larger piece.
- **One message for all halo blocks to a node.** A node sends 34 blocks to 6 others. Making them free gained 34 us on `karsvik` and 42 on `one-late`, so merging might
  gain 25. The blocks lie in eight ranks' memory, and a write gathers from too few places.

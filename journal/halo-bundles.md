# Halo blocks share messages

**Decision.** Ranks copy their halo blocks for one node side by side into shared memory, and the engine sends neighbouring blocks as one message. That takes no extra copy, and
a node of Karsvik's sends 10 messages in place of 34. [Fewer messages](fewer-messages.md) had worked this out and given up, because the blocks lay in eight ranks' memory.

## The problem

The halo took a quarter of the engine's 620 us in a step, all of it before the first sums were due. With its messages at 0.3 us an end, the modelled `calm` step at 2,048 ranks fell from 1,505 to 1,453 us, and `karsvik` from 1,663 to 1,637.

## Options

Only the last was built.

| | |
|---|---|
| The engine copies the blocks together | 40 us of copying, to save 55 of sending. |
| A waiting rank does | The same copy, and a task costs as much as a message. |
| One write gathers them | libfabric's verbs provider gathers from four places, and each needs its registration looked up. |
| The rank that opens the operation lends the room | Ranks that come together would have to wait for it, and it may be paused. |
| **Each rank claims room in a standing area, for the copy that it makes anyway** | Kept (a766b98d). |

The area has 32 *bundles* of 76 KiB, which fit a card's slot. One word for each holds its operation, its destination and how full it is, so a claim is one compare-and-swap. A block of over half a bundle, or one
that finds no room, stays in the rank's own table as before. The engine knows nothing of bundles: it merges blocks for one node whose addresses follow each other. It holds them while ranks keep coming within 10 us, as an early fold does.

**Why it is safe.** A bundle is taken again only when its operation has committed, so that every node has received it. A rank that is paused after its claim has not entered, so that cannot have happened.
Two operations never share a word, so ranks whose calls differ cannot overwrite each other. Each block is still matched by its ranks, number and length, and still counts in the balance.

## Results

**Modelled,** on `karsvik.toml` with one engine on a node, library buffers, agreed completion and one seed. Mean step in us:

| | a message for each block | merged |
|---|--:|--:|
| `calm`, 2,048 ranks | 1,493 | 1,442 |
| `karsvik` | 1,664 | 1,641 |
| `one-late` | 1,622 | 1,604 |
| `diffuse`, whose ranks come too far apart to merge much | 1,769 | 1,774 |
| `calm` without a vector, 8,192 ranks | 999 | 901 |

The cost of a message was measured with one block in it. Since that table, the model charges each further block to the receiver as a local piece, which adds 12 us to the engine's step. The ranks pay a handoff for each claim. The baselines merge too.

**Real,** over loopback TCP on a quiet EPYC, 24 ranks, library buffers, agreed. Exposed us of three alternated runs, with [the new tree](one-tree.md) as well:

| | a77d9de2 | a766b98d |
|---|---|---|
| 6 nodes, `calm`, no vector | 654, 742, 663 | 540, 533, 564 |
| the same, `one-late` | 259, 285, 300 | 248, 291, 276 |
| 3 nodes, `calm`, blocks of 1 KiB, no vector | 415, 382, 476 | 204, 225, 210 |
| 6 nodes, `calm`, the whole step | 5,493, 5,650, 5,769 | 5,281, 5,840, 6,131 |
| the same, `one-late` | 2,721, 2,798, 2,763 | 2,701, 2,614, 2,815 |

Beside a vector of 4 MiB over TCP, the gain is lost in the noise.

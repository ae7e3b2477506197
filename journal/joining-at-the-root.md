# A late rank joins at the root

**Decision.** A late rank's input goes straight to the root of each piece, where everybody else's sum is waiting. That is one hop in place of three.

**Overturned in part:** the late input now goes to its row's owners, which [relay it](relaying.md) to the roots.

Modelled figures are mean steps in us on `karsvik.toml`: 8,192 ranks, library buffers, agreed completion, pieces of 16 KiB in rows of 16,
2 to 4 steps of one seed. They rank options; [the final ones](earlier-figures.md) came later.

## The problem

With one rank late, a step ended 289 us after that rank arrived, and its vector needs only 173 of them on the wire. A record of one step
showed where the rest went. Each piece took 32 us (median) from the late node to its root, and 47 from there to the last receiver. The commit took 24.

The way up was three hops and three sums. Every hop also waited behind a link that was full of results on their way down. Yet everything but the late
rank's input had been summed 60 us before it came, and was lying in the late node's row, waiting.

## Options

| | one-late | karsvik | |
|---|--:|--:|---|
| as it was | 1,383 | 1,487 | |
| upper levels sum their early addends beforehand | no change | | tried [earlier](large-vectors.md): the sums were not the delay, the hops were |
| **the late input goes straight to the root** | **1,361** | **1,467** | kept. A piece is at its root after 12 us |
| the late node is the root ([below](straggler-as-root.md)) | 1,365 | | needs to know who will be late |

We thought of timers first: an owner that has waited long enough sends up what it has. But then the late node does not know whether its owner still waits,
and the two must agree. Instead **the late node decides alone.** It already sends its early ranks' sum ahead. That sum now says "and one more rank goes
straight to the root", so each level below the root counts that rank as accounted for, and the root waits for it. There is no new timer and no new agreement.

## Who may do it

A root takes one piece from each of its children. If 400 nodes each sent it one directly, it would need 270 us for them. We first meant to count late
nodes on the commit and switch the rule off for everybody. That needs history, and the first bad step still pays. A local rule is enough: **a node goes
direct only if everybody else in its row has arrived.** So there is one such node in a row at most, and a root gets no more direct pieces than a row's
owners would have shared.

The first version asked only as each sum went ahead. Between real processes the whole vector had often gone ahead before the last
neighbour showed up, and nothing went direct. Now the node tells the owners afterwards (`Direct`), when the row is complete.

Direct pieces need a connection from the late node to every root. As for named delegates, that is allowed only where pieces are small, which means that
messages are cheap, or with 64 nodes at most.

## A node that has sent nothing ahead

A node that is late as a whole has nothing to send ahead, so we first left it out. But it needs 260 us to fold its own inputs, and the rest of its row's sum can climb
meanwhile. Once its row has sent everything, it tells each owner in one message that all its ranks go direct. `node-late` went from 1,506 to 1,480, and with
local completion from 1,476 to 1,449. (These are from the simulator with the shared engine, which has 1,506 where the old one had 1,477.)

A node of two ranks sends nothing ahead either, since one early input is not folded. We built both ways of letting it join at the root. Real, 32 two-core virtual machines,
64 ranks, private buffers, fixed-work compute, one rank 64 ms late; exposed ms of four alternated runs:

| | agreed | local |
|---|---|---|
| the early input goes ahead, and the late one follows packed (c13299d) | 38.9, 36.6, 34.6, 45.0 | 29.5, 29.7, 28.2, 27.2 |
| **the sum of both goes direct** (kept) | 34.4, 33.2, 31.4, 31.3 | 28.7, 26.1, 24.8, 25.7 |

The first sends a sixth fewer bytes after the arrival, and looked good as long as we timed compute as a wait until a deadline. But it sends a second vector while the late
rank computes, and on these machines that takes the late rank's core.

At first any node that had sent nothing ahead by the time its row was done gave up on that. On shared cores the early fold often lost this race, and `runtime.paths` failed three times of three.
Now only a node of one or two ranks decides before it arrives. Modelled at 2,048 ranks, four workloads took exactly as long as before.

That test also showed, once in nine runs on a busy machine, the late node fanning out results although all its own had been delegated. So a neighbour had chosen it as a delegate. Our guess is
that the neighbour started late, and took the sums that this node handed over as a stand-in for a lead. That costs only time, and is not fixed. The test now counts the node's own pieces.

On 32 such machines one row of 32 is better still ([slow-networks](slow-networks.md#a-level-costs-more-than-a-long-row)). There every owner is a root, so nothing is left to skip.

## What is left

After the last piece leaves the late node (180 us), it takes 45 to reach everybody. Each node has to pass on as many bytes as it receives, from its first
result at 32 us, so no tree can end before 205. Halving the pieces would save about 10, but the engine cannot send and receive 1,024 messages in that time.


# Who drives the network

**Decision.** A node's lowest rank drives the network while it waits, and a thread of its process does otherwise.

## The problem

No connection may depend on a rank that has not arrived, and a node should not have more connections
than it needs, because on slow networks a message is dear. But a node with a rank on every core has no
core for a thread of ours.

## Options

1. **Every waiting rank, on shared sockets.** The protocol's state would have to live in shared memory,
   and a rank paused halfway through a write would block a stream. Not built.
2. **Every rank, on sockets of its own, for a slice of the vector.** Eight times the connections and
   messages. Not built.
3. **One engine thread for each node** (`d105ae4`), in the lowest rank's process.
4. **That rank itself while it waits, and the thread otherwise** (kept).

On a fast TCP link the other ranks now help too: see [several cores at the link](several-cores-at-the-link.md).

## Figures

Eight ranks as two nodes over loopback, on each of three eight-core virtual machines; three runs each,
alternated; mean us after the last arrival.

| | 8 bytes | 4 MiB, one rank late |
|---|--:|--:|
| thread; everyone sleeps after 50 us | 173 - 261 | 4,490 - 5,240 |
| thread; everyone spins and yields | 52 - 64 | 3,900 - 4,660 |
| **the waiting rank drives; everyone spins** | 22 - 39 | 1,530 - 2,490 |

With cores to spare (four ranks) the two designs tie, at 17 to 31 us. Between eight two-core machines on a
tunnel all three were lost in the network's noise: 3.0 to 4.1 ms for 8 bytes.

## Wrong guesses

We began with the thread, expecting it to find the core of a sleeping rank. It does, but then every hop
wakes an idle virtual core, each wait outlasts the 50 us spin, and the sleeping feeds itself.

Our first trial of option 4 kept that spin rule, and looked like a small gain at best (89 to 295 us against
177 to 340 on the same machines). The gain came only with both changes.

## The driver does no sums

In the simulator, an engine that took sums whenever it was idle left the link dry behind them: 1,467
against 1,409 us with one rank late, and 1,342 against 1,211 with none (modelled). The thread now sums
only if no rank is awake to, and a driving rank only if fewer than four others are. That threshold is
reasoned, not measured, and the figures above were taken before it.

The simulator lets the engine borrow a core for each message instead of keeping one. For eight cores that
flatters a calm step by about 10 us, by our arithmetic, for the baselines as for the library.

## With a spare core

Once the simulator ran the real engine ([one-engine](one-engine.md)), nodes of one rank and eight cores lost 150 to 200 us a step: that rank drove the link and made every sum,
while the engine's thread slept beside seven idle cores. The runtime had always done so, and the old model had hidden it. A rank now leaves the engine to its thread if there is a core for
that and 512 KiB are in flight. The threshold is reasoned, not measured. Modelled, 128 such nodes, library buffers, agreed, mean step in us:

| | calm | one-late | fixed grid: calm | one-late |
|---|--:|--:|--:|--:|
| the rank drives | 1,578 | 1,652 | 1,271 | 1,602 |
| the thread does | 1,424 | 1,480 | 1,109 | 1,446 |
| and owners announce themselves in rotated order | 1,393 | 1,438 | | |

The last row is another matter that these runs showed. A lone rank has all its pieces ready at once, and holds them until their owner announces itself. Every node heard from the same owner
first, and sent it 16 pieces at once. The calm step still spends 160 us in queues, presumably because pieces are still released owner by owner.

Real, a quiet 32-core virtual machine, nodes over loopback, 4 MiB on private buffers, agreed; median us of three alternated runs. The gain shows only with two nodes.

| ranks x nodes | 4 x 2 | 4 x 4 | 16 x 2 | 16 x 4 |
|---|---|---|---|---|
| the rank drives (0c9defb) | 3,848, 3,730, 2,998 | 5,497, 4,795, 4,106 | 5,749, 5,481, 4,718 | 8,153, 7,449, 7,774 |
| the thread does (5395c8d) | 3,154, 3,217, 2,589 | 5,391, 4,544, 4,305 | 5,227, 4,408, 5,111 | 7,308, 7,994, 8,013 |

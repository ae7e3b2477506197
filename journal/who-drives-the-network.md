# Who drives the network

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

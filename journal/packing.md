# Packing doubles on a fast network

**Decision, since overturned.** A late rank's input always travelled packed, in seven bytes an element, and so did the results that it had held up. On a fast link neither
[results](fewer-messages.md) nor [inputs](what-pays.md) are packed any more. The kernels remain, for slow links and for zeros.

Steps are modelled, on `karsvik.toml` with shared buffers, pieces of 16 KiB and rows of 16, in microseconds. A *copy* is
memcpy's time for the same doubles, out of cache.

## The problem
With a late rank the step waits for 4 MiB to leave the late node and for 4 MiB to enter every node, while most cores have
nothing to do. We had a form that saves an eighth ([slow-networks](slow-networks.md)), but it was scalar, took 2.7 copies each way, and ran on the
engine's thread. At 200 Gb/s that thread would have needed 800 us to save 21.

## A trial before any kernel
Twenty lines in the simulator assumed a kernel of 1.1 copies, run by waiting ranks. 2,048 ranks, agreed:

| | one-late | karsvik | bursts | calm | diffuse | node-late |
|---|--:|--:|--:|--:|--:|--:|
| nothing packed | 1,370 | 1,464 | 1,305 | 1,147 | 1,512 | 1,467 |
| the late input | 1,366 | 1,462 | 1,305 | 1,147 | | |
| the results | 1,359 | 1,449 | 1,289 | 1,166 | | |
| both | 1,350 | 1,446 | 1,289 | 1,166 | 1,536 | 1,510 |
| both, results only once the root's own folds are done | 1,349 | 1,446 | 1,299 | 1,144 | 1,508 | 1,509 |

The two links are limits side by side, so either half alone gains little. And unpacking is 37 us on each of a node's cores, which
is a plain loss wherever cores are the limit: in a calm step, and on a node that is late as a whole.

**Our first rule was wrong.** An idle root says nothing about the node that everyone waits for, hence the last column. What does
tell is a late rank's *own input* in the root's last sum. It is there only if that rank's node had sent the rest ahead, so no node has
folds left. That rule gives up the 6 us in `bursts`. It also asks for four cores with a rank each; with fewer, unpacking could not keep up with the link.

The second surprise was the straggler as root. Its last sums have such an input too, but its cores are what everybody waits for:
`same-late` went from 1,367 to 1,414. Its ranks now pack nothing.

## The kernel
An element is rotated so that its exponent is on top, and the block's base is subtracted. Nearly always the top byte is then zero. Eight rows of
eight words become seven, because the last row's bytes go into the top bytes of the others. That needs only shifts, so all instruction sets write the same
bytes. An element that does not fit is an exception of two bytes, patched in afterwards. The old form spent one of its eight exponent codes on saying so; this one has half the
exceptions, and takes 7.04 bytes. Normal values have 6.94 bytes of entropy, so no other form could gain more than 2 us.

| copies | AVX-512 | AVX2 (three runs) |
|---|--:|--:|
| pack | 1.15 | 1.00, 1.19, 0.94 |
| unpack | 1.10 | 0.97, 1.06, 1.15 |
| partial + raw to raw | 2.27 | 1.84, 1.91, 1.90 |
| partial + packed to raw | 2.29 | 2.21, 2.20, 4.01 |

In cache, packing takes three times a memcpy and unpacking under twice. A sum unpacks a block at a time into its first-level cache, so out of
cache it reads a packed operand for little or nothing. The late input is packed by the fold that had to copy it anyway.

## No flag on the wire
A packed piece is always shorter than its doubles, and the receiver knows how many those are. So the size says it all, and the schedules pass
payloads on without knowing. Before, each hop unpacked a result and packed it again. A node acknowledges an operation only after it has unpacked every piece,
so bytes that do not unpack fail the operation before anyone succeeds.

We built a fused "round and pack" and took it out again. It saved half a copy at the root, but the root then had to unpack its own result.
Unpacking straight into each rank's private output would save one pass of nine; we did not build it.

The fixed schedules keep their rule, which is to pack on slow links only, and they get the new kernels.

## What it gained
8,192 ranks, ten steps of each of two seeds that the trials had not used, with the rules switched off and on in one build:

| | agreed, off | agreed, on | local, off | local, on |
|---|--:|--:|--:|--:|
| `karsvik` | 1,472, 1,472 | **1,450, 1,449** | 1,368, 1,386 | **1,355, 1,375** |
| `one-late` | 1,367, 1,367 | **1,349, 1,349** | 1,345, 1,345 | **1,327, 1,330** |

Calm steps and `node-late` do not change. We have no real figure for these rules: they need a fast link and idle cores on several machines.

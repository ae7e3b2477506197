# Wide data: truncate, certify, and refetch the rest

**Decision.** A block of a partial that is more than 103 bits wide keeps its top 88, and says how much it may lack. The root rounds both ends of that
interval. If they agree, that is the exact sum's rounding. If any element differs, the whole piece is summed again from the inputs, in full
(`src/protocol/schedule/refetch.hpp`). No result changes by a bit.

Steps are modelled, on `karsvik.toml` with shared buffers, pieces of 16 KiB and rows of 16, in microseconds.

## The problem
`wide` data spans 80 binades, so its partials took 17 bytes an element, and a calm step 1,341 us against 1,171 for `forces`.

## Why nothing lossless would do
We would have preferred a form that needs no protocol. But the greatest and the least of a node's eight values are 62 binades apart on average, so their exact sum has 115
significant bits. With an exponent and a width for each element that makes 16 bytes, for 17. It is bytes and not cores that count here: a node's link was busy for 551 us, against 378 for `forces`, which is the
whole difference. Each byte costs 21 us, so the goal of 1,240 allowed 11.

## How many bits
The sum of 8,192 such values is about 2^43, and each of 1,024 nodes drops less than 2^(42 - W) when it keeps W bits. An element is in doubt when a boundary between two doubles falls within
the total. Sums that nearly cancel have closer boundaries, and each of about 20 binades below the typical sum adds as much as the first.

| W | bytes | pieces in doubt, in a vector of 4 MiB (by arithmetic) |
|---|--:|--:|
| 80 | 10 | 20 of 256 |
| 84 | 10.5 | 1.4 |
| **88** | 11 | 0.1 |
| 96 | 12 | 0.0004 |

A refetch is a round trip through the whole tree, and is on the critical path if its piece is a late one. So we took the first width at which most steps have none. It also fits two limbs at the receiver, where
17 bytes needed three. `float32` keeps the same 35 bits beyond its own.

The real kernels, summing 1,024 truncated node partials along a tree of 16 x 8 x 8, left 151 pieces in doubt in 1,000 vectors' worth. The simulator cannot sum whole vectors, so it adds up
the bounds that the real encoder gives, and draws the doubts at random. It predicts 193.

## Choices that kept it small
- **Truncating is free.** The packing kernel already drops trailing zeros, and now drops more. In two's complement that only ever lowers a value, so the bound is one number for each block.
- **A whole piece is refetched, from the inputs.** Keeping the dropped bits would have cost every step their writing. The inputs are there anyway: no rank can leave an allreduce without that piece.
  Other collectives do not have that property, and are never truncated.
- **The schedules know nothing.** A final job that ends in doubt is held back, and the schedule later gets the result as if that job had made it. The request spreads from whichever node rounded, along the piece's
  own tree, so it works for a straggler as root and needs no new connection.
- **Ordinary data is left alone.** `forces` reach 85 bits at 8,192 ranks, and a block is truncated only if that saves 16.

## Data for which it fails
If large values cancel across nodes, or the elements of a block differ in scale by more than about 2^20 on every rank alike, or a wide block has elements that are zero everywhere, then every
piece is in doubt. That operation pays for both attempts. A node that sees more than an eighth of the pieces refetched stops truncating for 64 operations, then for 128, and so on up to 16,384. Nobody has to agree,
since any sum accepts truncated operands. Such data therefore runs as it did, except in about one operation in a hundred at first.

The same happens to `wide` data on fewer than about 24 ranks, where some element's terms are all small.

**So this helps data whose terms vary in size and whose sums do not,** such as histograms of weights, or Gaussian tails. It also cures the weakness that [wire-format](wire-format.md) names: a few tiny outliers no longer widen a block.

## Where it stands
| calm, 8,192 ranks | agreed | local | a node's link is busy for |
|---|--:|--:|--:|
| `wide`, in full | 1,348 | | 554 |
| `wide`, truncated | **1,266** | **1,237** | 431 |
| our goal | 1,240 | 1,200 | |
| `forces` | 1,193 | 1,164 | 380 |

That misses by 26 and 37 us. The goal was 69 us above `forces`, and we are 73 above; `forces` itself has since been found 22 us slower, because a node folds on seven cores and not on eight. The cores are now the limit: three
limbs make the fold a tenth dearer, and the sums of received partials 60%.

Real: four emulated nodes on one loopback shaped to 1 Gb/s, library buffers, agreed, mean step in ms of three alternated runs.

| `wide` | in full | truncated |
|---|---|---|
| 48 ranks | 321, 322, 321 | **249, 250, 250** |
| 8 ranks, where it fails: the median step | 312, 309, 311 | 312, 311, 310 |
| the same, the slowest step | 320, 318, 320 | 445, 454, 450 |

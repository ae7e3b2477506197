# Zeros

**Decision.** A block of 256 zeros is four bytes, in a partial and in packed doubles alike, and a sum skips it unread. Raw pieces that
seem to be mostly zeros are packed on any link. Very sparse data keeps the fixed-point form with a mask; a list of entries was built, and dropped.

Steps are modelled, on `karsvik.toml` with shared buffers, pieces of 16 KiB and rows of 16. A *copy* is memcpy's time for one operand, out of cache.

## The problem
In a real force array each rank fills in only its own atoms and their neighbours. We added that as the data kind `owned`. At 8,192 ranks a
rank then has 448 elements of 524,288, and nearly every piece of every node is all zeros. A zero block of a partial was already short, but it went through every pass of a sum,
and raw pieces (a late rank's, or those of a node with one rank) carried all their zeros.

## `owned` keeps the benchmark's cheap reference
The benchmark checks every element against a table of 16,381 sums, which works because all ranks take their values from rings that shift alike. With
ownership, each block would have had sums of its own. So a ring belongs to a *role* (the owner, the neighbour at -x, ...) and not to a rank, and one table still serves.

The simulator took sizes from the number of ranks alone. For `owned` it now runs the real codec on the real piece, unless that is all zeros. That is cheap,
since the whole job has only seven vectors' worth of other values.

## What a sum does
After a block of zeros, the raw operands' next block is first only ORed together. A wrong guess ends at the first 256 bytes. One term of +0 is kept when the others are
dropped, because it decides the sign of a sum of -0s.

| copies | dense | all zeros |
|---|--:|--:|
| 8 raw to partial | 6.4 | 5.1 |
| 8 partials to partial | 9.1 | 0.3 |
| pack | 1.15 | 0.6 |

**So the fold is the bottleneck, and it is one of memory.** Finding that 32 MiB are zeros takes nine tenths of the time of adding them up plainly. Only the program could
tell us without that, and no interface lets it.

## Raw pieces
A node's only rank has no fold, so its engine looks at eight elements of each piece, and packs the piece if five are zeros. On 256 such nodes, with one thread doing everything, that took a
calm `owned` step from 1,521 us to 1,432, and a `sparse` one from 1,607 *up* to 1,624: there packing costs the one core 0.92 copies and spares it nothing. We kept it, because over TCP sending costs a core more than that. The
model is unkind to both, since it charges a packed operand of a sum as a raw one.

## Sparse data
With `sparse` data, 2% of each rank's elements are non-zero, at random places. A node's partial takes 1.45 bytes an element, but it cost more than a dense one both to make and to add.

| copies, over those of a plain sum of eight in the same run | 8 raw to partial | 8 partials to partial |
|---|--:|--:|
| dense, for comparison | 1.09, 1.14, 1.13 | 1.45, 1.66, 1.62 |
| **a mask, spread by a list of its bits that is made without branches** | 1.25, 1.23, 1.25 | 1.33, 1.28, 1.37 |
| no sum at all: a list of (place, double) | 1.25, 1.25, 1.24 | 1.15, 1.11, 1.18 |
| the same, prefetching twice as far | 1.17, 1.17, 1.24 | 1.08, 1.11, 1.10 |

- Spreading by vector permutations, from a table for each row's mask, took 20.5 copies for 16 partials against 13.5 for the list of bits. It does 64 vector steps for 38 elements.
- The list of entries is the commit "sum: very sparse inputs travel as a list of entries", reverted by the next. We expected a fold as cheap as that of zeros, and 70 us off the step.
  But memory stands idle while the entries are picked out, however few they are. It would have gained about 20 us, made blocks of zeros a tenth dearer, and added a third kind of section.
- Our first scan stored each non-zero row at the next free place, without a branch. That was slower than the dense sum. With every store at a fixed address, it was not.

## Where it stands
A calm step at 8,192 ranks, in microseconds:

| | agreed | local | a node's link is busy for | its folds take, on all cores |
|---|--:|--:|--:|--:|
| `forces` | 1,193 | 1,164 | 380 | 1,845 |
| `sparse` | 1,178 | 1,151 | 236 | 1,952 |
| `owned` | 1,095 | 1,071 | 199 | 1,470 |
| `owned`, pieces of 32 KiB | 1,081 | 1,055 | | |
| the fixed grid, sending its zeros | 1,126 | | 367 | 1,694 |
| our goal | 1,070 | 1,040 | | |

Both kinds miss. The goal came from thinking of the link, and the link is now idle half the time. Seven cores need 210 us just to read a node's inputs, and the last piece then still has its
way up and down, and the commit. `sparse` saves 144 us of link and gains 15, because its fold is no cheaper than a dense one.

The simulator's costs for `sparse` and `wide` used to be fitted under whatever load the machine had, so that even plain additions cost a quarter more for `sparse` than for `forces`. They are now
scaled to the same plain additions (`benchmarks/kernels/results.txt`).

**Dense data** at first paid 8% on every partial operand, which no test showed. A larger struct had made GCC vectorise a small loop through the stack, and the sparse path had been inlined into the dense one. In cache it is now within 2% of what it was.

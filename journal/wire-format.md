# The wire form of partial sums

**Decision.** A block of 256 elements travels as integers of one width, in steps of two bits, packed
down the columns of eight-word rows. If that is larger than the operands themselves, the block is the
operands. `src/sum/section.hpp` describes the bytes.

Times are from a shared 32-core virtual machine (AMD EPYC, AVX-512), in microseconds for 4 MiB.

## The problem
A partial sum has to be exact, and each byte an element costs 21 us on a 200 Gb/s link. With 16 bytes
the links-only model loses all that arrival-driven schedules gain. The target was 9, 10 and 11 bytes
for 8, 256 and 8,192 `forces` inputs, and 17 to 18 for `wide`.

## Contenders
Bytes an element for `forces`, and the time for partial + raw to partial in cache.

| form | 8 ranks | 256 | 8,192 | time |
|---|---|---|---|---|
| each element its own run of 32-bit digits | 14.9 | | | over 100 times ours |
| rounded sum and a 16- or 32-bit residual | 10.34 | 12.03 | 12.03 | 239, 328, 238 |
| fixed point, blocks of 64, steps of 8 bits | 8.66 | 9.78 | 10.70 | |
| blocks of 128, steps of 4 bits | 8.47 | 9.53 | 10.62 | 1.3 times the next row |
| **blocks of 256, steps of 2 bits** | **8.52** | **9.53** | **10.67** | 505, 874, 500; later 436 |
| blocks of 512, steps of 1 bit | 8.57 | 9.54 | 10.85 | 0.9 times the row above |

The first is "sum: every reduction, exact sums in a superaccumulator, and the MPFR oracle" (0a0fa31).
The second is "benchmarks: a rival wire form, the rounded sum with a narrow residual" (a348df9).

- **The residual form** is twice as fast in cache, as a sketch that handles no special values and no
  wide data. It spends eleven bits an element on an exponent, and even a perfect residual would leave
  it 1.4 bytes behind. As built it is 1.8 to 2.5 bytes behind: 38 to 52 us on every traversal of a link,
  against 30 us of kernel time saved once eight ranks share the work, and only in cache. Out of cache
  it was no faster (1,051 to 1,432 against 715 to 953; its prefetching was cruder).
- **Block size hardly changes the size.** We expected a bit more for every doubling, since a block's
  least element sets its scale. That is so, but a longer column also fills whole words with a finer
  step, and the two cancel. So speed chose: 256 is a quarter faster than 128 in cache. 512 gained a
  tenth in cache and nothing out of it, doubles the stack, and lets an outlier spoil twice as much.
- **Byte planes were not built.** They round every width up to eight bits, as blocks of 64 do, and need
  narrowing shuffles that differ between instruction sets. Columns need only 64-bit shifts, so one
  kernel writes the same bytes on all of them.

## Sizes
| ranks | 1 | 2 | 8 | 32 | 256 | 8,192 |
|---|---|---|---|---|---|---|
| `forces` | 7.89 | 8.17 | 8.52 | 8.97 | 9.53 | 10.67 |
| `wide` | 8.02 | 16.03 | 16.77 | 16.86 | 17.02 | 17.27 |
| `cancelling` | 7.95 | 3.14 | 3.44 | 3.80 | 4.39 | 5.38 |
| `sparse` | 0.32 | 0.56 | 1.45 | 4.09 | 8.52 | 9.42 |
| `forces` in float32 | 4.02 | 4.58 | 4.91 | 5.28 | 5.91 | 6.98 |

The width is measured on the sums and not on the inputs, at both ends. That is why `cancelling`
shrinks, when both ranks of each pair are in the sum. A block of zeros is four bytes. A mask of non-zero
elements is used when it saves a quarter, because spreading the values again is scalar work: out of
cache a sparse partial costs about as much to add as a dense one ([zeros](zeros.md) has more).

## The worst case
Two doubles 2,000 bits apart would take 260 bytes in fixed point. The plan was to fall back to a short
expansion, which needs an algorithm to find it and a proof that it has no more terms than there were
ranks. Instead a block is a *sum of sections*, and the fallback copies its operands' sections. The
bound follows by induction: at most 8 bytes for each rank and element, and at most a full accumulator,
about 270. The same verbatim sections carry the two terms of the small-value path: 12 or 24 bytes for one
double.

**Known weakness.** A few outliers widen a whole block: with 1e-300 in every hundredth element of one
rank, eight ranks take 64 bytes an element where the per-element form took 16. The format already
allows the cure, a second, sparse section for the outliers; no workload has needed an encoder for it.
Between nodes, an allreduce now truncates such blocks instead ([wide-data](wide-data.md)).

## Input from the wire
A header and its presence mask are read once, and every size follows from that copy, so a sender that
is still writing cannot move a bound. A fuzzer checks that all kernel sets read the same sum from any
bytes that are accepted, before and after encoding it again. There is no checksum: damaged digits are
a different, well-formed sum.

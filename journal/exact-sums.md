# Exact sums: guessed block fixed point

**Decision.** Sums are made in blocks of 256 elements, as integers in 48-bit limbs on a scale that is
guessed from the previous block and checked in the same pass. One algorithm serves one limb or
forty-five. Up to seven elements use two-term TwoSum instead. Out of cache, an exact sum of 16 vectors
costs what a plain one does.

All times are from a 32-core virtual machine (AMD EPYC, AVX-512, 3 GHz) that was shared, at load
averages from 10 to 250. They are microseconds for 4 MiB an operand on one core. A *copy* is memcpy's
time for 4 MiB in the same run. Differences under 15% are within the noise.
`benchmarks/kernels/results.txt` has a whole run.

## The problem
The result must be the exact sum rounded once, whatever the grouping, and the late rank's vector has
to meet the early ranks' sum on the critical path. A prototype with TwoSum expansions and a separate
codec took 2.5 copies to encode and 1.8 to decode, before adding anything.

## Why integers and not expansions
The wire form is block fixed point ([wire-format.md](wire-format.md)). With expansions in registers,
every partial would be converted in and out, and two terms, three terms and a superaccumulator would
be three algorithms. With limbs, a partial is added by shifts, and a raw double is cut into digits
by adding and subtracting a constant: three floating-point additions a limb, and no conversion
instruction, which AVX2 lacks. We did not build a vector TwoSum kernel of our own for raw inputs:
the prototype's ran at the speed of a plain add, and so does this.

Infinities, NaNs and -0 are three bit masks for each block, worked out only when a block shows a
trace of them. Numbers above about 1e292 overflow the constant, and go through scalar integer code.

## What was tried
`forces` data; out of cache / in cache; the best of three runs, alternated with the row above.

| version | 16 raw to raw | 8 raw to partial | partial + raw to partial | 32 partials to partial |
|---|---|---|---|---|
| a scalar superaccumulator (0a0fa31) | | - / 133,000 | | |
| scan for the range, then add; blocks of 128 (38e7ecc) | 6,523 / 2,172 | 2,487 / 1,321 | 911 / 778 | 9,044 / 6,617 |
| blocks of 256 (c3495eb) | 5,856 / 2,012 | 2,842 / 1,116 | 727 / 591 | 10,357 / 5,276 |
| guess the range, check while adding (e6a38bc) | 3,337 / 1,636 | 1,746 / 841 | 667 / 546 | 10,542 / 5,254 |
| last word and top field in one pass (6a0c72f) | 3,599 / 1,648 | 1,913 / 849 | 675 / 504 | 10,349 / 4,622 |
| final, with pieces in shuffled order | 2,992 / 1,411 | 1,742 / 734 | 584 / 436 | 7,076 / 3,916 |

The commits are "sum: every reduction, exact sums in a superaccumulator, and the MPFR oracle", "sum:
vector kernels on block fixed point, and a packed wire form", "sum: blocks of 256 elements", "sum:
guess a block's range of bits and check it in the pass that adds" and "sum: pack and unpack the last
word and the top field in one pass". The first and last rows were timed apart from the others.

- **Wrong guess: two passes cost what one does,** since they execute as many instructions. Out of
  cache they cost nearly double: memory sat idle during whichever pass did not prefetch. Prefetching
  in the scan instead gave 5,816; groups of four operands 5,090. Only a single pass fixed it.
- A wrong guess of the range costs a second pass from cache. Data built to defeat every guess takes
  1.8 times as long.
- Without software prefetch, partial + raw took 2,100 to 2,500 instead of 740. Prefetching into the
  second-level cache only made no difference.
- Raw operands go in groups of eight: one at a time took 4,187 for 16.
- **The benchmark flattered us at first.** It visited pieces in order, so each call prefetched the
  next one's data. Ranks claim pieces in turn, and that data is another core's. Shuffling the pieces
  took partial + raw from 675 to about 1,050. Prefetching now starts at the call and stops at the
  piece's end.
- A fixed distance of 2 KiB fetched the top plane of a larger section just as it was needed. A whole
  section ahead: 32 partials from 9,930 and 9,526 to 8,289 and 8,571.
- The baselines' plain sums got the same care (groups, prefetch): two operands from 3.0 copies to 1.9.

## Where it stands
Copies, out of cache, in three runs. memcpy took 221 to 519 us.

| shape | `forces` | `wide` | plain add of as many raw vectors |
|---|---|---|---|
| 8 raw to raw | 7.5, 7.5, 6.8 | | 6.6, 6.5, 5.8 |
| 16 raw to raw | 13.1, 13.4, 12.4 | 13.2, 13.7, 11.5 | 13.1, 13.3, 11.7 |
| 8 raw to partial | 7.6, 7.7, 6.6 | | 6.6, 6.5, 5.8 |
| partial + raw to partial | 2.5, 2.6, 2.3 | 3.8, 3.9, 3.2 | 1.9, 1.9, 1.6 |
| partial + raw to raw | 2.4, 2.5, 2.2 | | 1.9, 1.9, 1.6 |
| 32 partials to partial | 31, 31, 28 | 60, 53, 53 | |

So decoding, adding and encoding together cost what the prototype's encoding did. Against a plain
add, encoding costs about 0.4 copies and decoding 0.2. But a raw operand costs 0.75 copies, plain or
exact, where the prototype measured 0.53: one core reading cold 64 KiB pieces in small pages is bound
by latency. In cache, exactness is not free: partial + raw is four times a plain add.

Out of cache AVX2 is within a third of AVX-512 (partial + raw: 3.1 copies). The portable kernels are
one element wide under GCC 12, and take three to six times as long.

One double from 16 ranks takes 58 ns at best and 81 to 109 ns on a busy core, of which saving and
restoring the floating-point modes is 9. `wide` values overflow two terms and take 350 ns. 8 to 32
elements take 200 to 450 ns. GCC kept a `std::array<double, 1>` in an integer register, on the
dependency chain; it is now a plain array.

## Prefetching less
A bare loop over eight cold streams, with no prefetch at all, beat our plain sum by a quarter. Ten
settings were then alternated within one process (pieces of 64 KiB / 16 KiB):

| bytes ahead in each stream | 2,048 | 1,024 | **512** | 256 | none |
|---|--:|--:|--:|--:|--:|
| 8 raw to partial | 2,304 / 3,173 | 2,094 / 2,766 | 2,034 / 2,772 | 2,128 / 3,463 | 2,740 / 4,597 |
| plain, 8 raw | 2,015 / 2,290 | 1,936 / 2,253 | 1,866 / 2,143 | 1,720 / 2,090 | 1,469 / 2,376 |
| partial + raw to partial | **814 / 1,315** | 860 / 1,474 | 1,029 / 1,589 | 1,042 / 1,707 | 998 / 1,757 |

So what matters seems to be the lines in flight, and the distance is now 4 KiB over the number of
streams, for exact and plain sums alike (aa82a28). On a quiet machine with another EPYC (AVX2), three
alternated runs: 8 raw to partial from 2,194, 2,296, 2,244 to 2,120, 2,126, 2,121, and the plain sum
from 2,063, 2,023, 2,061 to 1,812, 1,912, 1,754. The baselines gained more than we did. Reading one
operand after another, or touching every page first, was no better.

## Hostile data
Cost grows with the range of magnitudes within a block. Eight operands in cache, best of three.

| data | to raw | to partial | bytes an element |
|---|---|---|---|
| `forces` | 637 | 737 | 8.6 |
| subnormal | 694 | 807 | 7.3 |
| exponents within 2^±40 | 997 | 1,097 | 17.5 |
| scale changes by 2^200 with every block | 1,172 | 1,265 | 8.6 |
| a NaN in every 100 elements | 2,995 | 3,084 | 8.8 |
| exponents within 2^±100 | 4,427 | 4,151 | 32.3 |
| 1e-300 in every 100 elements of one rank | 9,541 | 5,915 | 64.1 |
| exponents within 2^±500 | 17,076 | 13,303 | 64.1 |
| near overflow | 33,790 | 21,617 | 13.9 |
| any bit pattern | 54,641 | 38,512 | 64.1 |

The worst case is 85 times the usual one, and still under half the superaccumulator's time.
**The weak spot is outliers:** one tiny value widens its whole block. Splitting each operand only over
the limbs that it reaches took that row from 14,328 to 9,541. Finding the range again after every digit
gained no more, and made dense wide data 1.6 times slower.

## The cost model
`tools/kernel_costs` fits non-negative costs to 22 shapes by least relative squares. Over three runs a
raw `forces` operand came to 0.73 to 0.80 copies and an 8.5-byte partial to 0.86 to 0.98. The worst
shape is usually off by 10 to 20%, and was off by 47% and 61% when the load changed during a fit. Widths
vary little within one kind of data, so the split between a partial's fixed cost and its cost a byte
is poorly determined: use each kind's model only at that kind's widths.

Each shape is now the median of five passes. The fit still follows the machine's load: in six runs,
eight raw operands to a partial came to 5.1 to 6.7 copies (a single pass gave 7.1), and we record the
median run, at 6.1 (it was 7.0; plain, 5.6 from 6.4). The quiet AVX2 machine repeats within 2% and gives
4.8 and 4.1, but mostly because its memcpy runs at 9 GB/s, where the modelled core's and this machine's
run at about 14. We kept the dearer figures, and [large-vectors.md](large-vectors.md) shows all three.

**Where the model is kind.** Costs are timed on pieces of 64 KiB. On cold pieces of 16 KiB, which is what
the library chooses on the modelled fabric, these kernels take a third longer for each byte, and memcpy
takes half as long again. The machine file has one rate for memcpy, so neither shows.

## How we know it is right
Results are compared with MPFR bit for bit along random trees, on every kernel set. Seven faults were
planted (no carries in three places, a limit off by one at either end of the limbs, no sticky bit, two
roundings to float). Six were caught. The upper limit was not, because random trees seldom put all
operands in one call; every input is now also summed at once, which catches it.

# Exact sums in one pass

**Decision.** A whole block of doubles whose bits fit two limbs is summed in one pass, with all its terms side by side (e34edd55). The wire form and the bits are as before.
**The goal, twice the speed in cache, was missed:** in cache it gains 15% on raw terms and nothing on partials. Out of cache it gains up to a half on Zen 4, and about a tenth on Zen 3.

Times are microseconds for 4,096 doubles of `forces`, the lower quartile of 200 rounds in which the variants took turns in one process. *Cold* operands lie in 600 MiB of shared memory.
The Zen 4 (AVX-512) was busy, and the Zen 3 (AVX2) quiet. Both were virtual. A cold memcpy took 3.9 and 3.5.

## The problem

Folds and sums were over half of the ranks' work on the rig. A prototype with a fixed scale was 1.8 to 2.5 times quicker in cache, and [an earlier try](verified-sums.md) had lost, for no known reason.

## The roofline

A plain sum of eight cold vectors takes 14 to 16, and that bounds both a fold and a sum of eight partials. For instructions, count vector operations for each vector of elements. Both processors do four of 256 bits in a cycle.

| | separate passes | one pass |
|---|--:|--:|
| a raw term | 10 | 8 |
| a section | 9, or 12 with AVX2 | 10.5 |
| carrying and rounding | 11 | 12 |

So **the separate passes were already lean.** Their loads and stores use other units, and fusing saves only those. Meanwhile each section's shifts, masks and place in its top plane no longer stay in registers, which
makes about 44 instructions for each row of a section with AVX2. That is why the earlier try lost. The prototype's gain came from its format: a fixed scale, a top plane of 16 bits, and conversions that AVX2 lacks.

What was far from its limit was cold data. Sections were read one after another, so only one stream of memory was busy, and eight took 40 where memory allows 15.

## Measured

| cold / warm | Zen 4, before | one pass | Zen 3, before | one pass |
|---|--:|--:|--:|--:|
| 2 raw to a partial | 8.5 / 4.7 | 6.7 / 4.6 | 7.9 / 6.3 | 6.8 / 5.7 |
| 8 raw to a partial | 30.2 / 9.4 | 15.0 / 8.3 | 17.8 / 13.4 | 15.1 / 11.6 |
| 32 raw to the result | 87 / 30 | 50 / 28 | 61 / 45 | 62 / 43 |
| a partial and a raw to the result | 10.1 / 3.6 | 7.4 / 3.8 | 7.7 / 5.7 | 6.8 / 5.7 |
| 4 partials to the result | 21.9 / 6.7 | 13.5 / 6.6 | 14.6 / 10.9 | 12.6 / 10.2 |
| 8 partials to a partial | 39.7 / 12.1 | 23.1 / 13.5 | 28.6 / 20.9 | 29.3 / 21.1 |

Each processor has its best distance of prefetching there. The one that was chosen, 256 bytes for eight raw terms, is Zen 3's, and costs Zen 4 7% for 8 and 24% for 32.
Truncated partials of `wide` data gain 15 to 25% cold on Zen 4, and lose 20 to 28% warm.

**Most of Zen 4's gain is the prefetch's hint.** Asking for the second-level cache, with two vectors of each stream at a time in place of four, alone took the old kernels to 16.9 for the fold and 32.7 for eight partials.
All kernels do that now, the baselines' plain sums too. Zen 3 ignores the hint, and is slowed by long distances: its fold took 15.1, 19.6, 27.6 and 29.2 with 256, 512, 1,024 and 2,048 bytes.

## What else was tried

| | |
|---|---|
| Keeping the lower sum modulo 2^64, which saves a mask for each section | Level for eight, and 8 to 13% slower for two. |
| Tiles of four rows with AVX-512; groups of 4 or 15 terms | 5% quicker warm and up to 35% slower cold; 10% slower, and level. |
| Giving each input another place in its page | A quarter off a plain loop. Nothing in the real kernels on Zen 4, and on Zen 3 only at distances that we do not use. |
| Sealing and streaming each 2 or 8 KiB as it is made | No better than [the whole piece afterwards](streaming-stores.md). |
| The processor's inexact flag in place of finding the range: 5 operations a term | Not built. An emulator that keeps no flags, such as Valgrind, would give wrong sums. |
| Top planes of 8 or 16 bits, which would halve a section's instructions | Not built. About 0.4 bytes more an element is 8 us on each link, for perhaps 20 us of a modelled step. |
| Results in seven bytes | Not tried again: the ranks, and not the link, still limit the step. |

## The simulator's model of the kernels stays

On the quiet Zen 3 the new kernels fit `{0.462, 0.475, 0.034, 0.523, 0.336, 0.061, 0.388, 0.496}` for `forces`, within 12%. That is 4.6 copies for a fold, where the recorded costs give 6.1.
But on the rig, with every core busy, folds take 0.87 to 0.97 of the recorded costs and sums 1.6 to 1.8. With the new fit those factors would be about 1.25 and 1.8, so the modelled step would not move, and simulations without a table would be flattered.
We suppose that sums cost so much more there because they are bound by instructions, on cores that share their units with others.

## What went wrong

- **The first version chose its prefetches on Zen 4 alone,** and would have made Zen 3's fold 60% slower.
- **GCC removed the prefetches** once they were in a function of their own, which it found to have no effect. Seven variants that all took the same time gave that away.

# Verifying addends inside their sum

**Removed,** because [it made no step shorter](ranks-verify.md#addends-inside-their-sums). 88fe0e1f has the code, its tests and its benchmark. Only the prefetch of the output stays.

**The design.** Each block of a landed operand is copied to a tile of 3 KiB and hashed from the same load, and the unchanged kernels then add it. **The goal of 12% over an unverified sum was missed:** for eight cold partials, verifying and sealing add 45 to 65%.
For the two operands of a late piece they add 25 to 35% from memory, and less from another core's cache.

Times are microseconds for 4,096 doubles of `forces` on a busy virtual EPYC with AVX-512, from `benchmarks/kernels/landed_benchmark`. Variants took turns in one process, since the machine's speed swings by half.
*Distant* means that a core which shares no cache with ours wrote the operands, and last read the output's room.

## The problem

A slot can change while it is read, so what is hashed must be what is added. A copy of the whole piece costs a pass of its own, and a hand-off.

## The design

A block's header says how long the block can be. So a tile takes that much, in whole units of the hash, with the next header. The few bytes that are left over move to the tile's front. Headers are parsed only from the copy.
When a sum ends early, the rest is hashed where it lies. So a wrong digest means damage, and a right one with a refusal means a faulty peer. A block of several sections makes its tile grow, on the heap. Operands of one block are copied whole.

## Measured

The release's kernels were linked into the same program. Own cache / distant / memory:

| | the release | unverified | verified and sealed |
|---|--:|--:|--:|
| 8 partials to a partial | 14.7 / 24.5 / 18.9 | 15.0 / 20.4 / 18.9 | 28.2 / 33.2 / 30.8 |
| 8 partials to the result | 9.2 / 19.5 / 14.4 | 9.2 / 17.3 / 14.0 | 16.3 / 23.8 / 21.7 |
| 32 partials to the result | 33.8 / 56.4 / 52.4 | 34.4 / 53.1 / 51.5 | 66.1 / 88.1 / 87.9 |
| 2 partials to a partial | 4.1 / 11.3 / 5.4 | 4.2 / 7.7 / 5.3 | 6.1 / 8.3 / 7.3 |
| a landed partial and a raw vector to a partial | 3.6 / 11.0 / 4.7 | 3.7 / 7.4 / 4.7 | 5.0 / 7.8 / 5.8 |
| 8 raw vectors to a partial | 6.2 / 20.2 / 16.1 | 6.3 / 16.4 / 16.2 | 13.0 / 25.0 / 23.0 |

In jobs on the rig, with two ranks on the measured node, each sum of four or more operands chose its variant at random. Medians for each 32 KiB that is read or written, in five jobs: 2.3 to 2.6 unverified, and 3.5 to 4.2 verified and sealed.
So verifying an operand there costs about 1.4, where copying and hashing it by itself [costs 3.6](keyed-hash.md#the-options).

## The roofline

Eight partials and their sum are 316 KB. One core fetches that in about 13 us from memory, going by a plain hash. The carry-less products take 4.0, and the sum's own arithmetic 9 to 15, as the machine's load varies.
If fetching overlapped with all of that, a verified sum would take 13 to 19, which is about the unverified one's time from memory. We take 22 to 31, and 16 to 28 with nothing to fetch. So **the core's work is the limit, and not the memory.**
Most of the excess is the tile: with the products left out, verifying still added 5.6 of its 8.2 us. The prototype's 12% was measured on a Xeon where the unverified sum took 52 us, and its absolute cost, 6.2, was not far below ours.

What is left is to hash in the sum's own registers. Planes start at any multiple of four bytes, and the hash's units at multiples of 128, so each row would need a two-vector permutation, which Highway 1.0.3 lacks. Sections padded to whole lines would
avoid that, for some 3% more bytes. We estimate that it would save 5 to 9 us a sum, and did not build it.

## What was tried, each by itself

| | |
|---|---|
| **Asking to own a block's output lines before it is summed,** in place of reading them a block ahead | Kept. Distant: 3 to 4 us less for every shape, which is a third of a late fold. From memory nothing, and in the own cache up to 6% more. On the rig it was level with reading them. |
| The same request beside each store | A third of that gain. |
| **Prefetching 2,560 bytes ahead,** more than a section, in place of 2,048 | Kept: 1 to 4%. |
| Aiming the kernels' prefetches at the slot, as the prototype did | Within 3%, and nothing on the rig. We had guessed that memory sat idle during the sums. |
| Prefetching only into the outer caches; or each operand's whole first block at the start | Up to 7% slower; nothing. |
| Up to eight sections in one pass, with their sums in registers (850668b5) | The same bits. With AVX-512, eight partials gained 8 to 13% unverified and 6% verified, and one or two lost up to 9%. With AVX2 nearly every shape lost, by up to 19%. Removed. |

We did not fuse the passes over raw operands and the output. The prototype that was twice as quick has a fixed scale and a wire form of its own, and ours must know a block's width before it writes.

## Why sums cost more in a job than in the model

The cost table has sums at 1.84 times the kernels' model, and folds at 1.03. Part of that is page faults. Any rank may get any block of the arena, and each process faults on its first touch. With three ranks on the measured node, in one job of 50 steps:

| steps | sums that faulted | factor of those | of the others | of all |
|---|--:|--:|--:|--:|
| 1 to 6 | 54% | 4.0 | 1.6 | 2.9 |
| 7 to 12, which the table uses | 16% | 2.4 | 1.2 | 1.4 |
| 13 to 30 | 7% | 2.2 | 1.5 | 1.6 |
| 31 to 50 | 3% | 3.1 | 1.75 | 1.8 |

Among eight ranks that should take longer to fade, which we did not measure. The rest moved with the machine's load, and is not explained. Reading the output's first byte before writing it, so that one fault maps its neighbours too, gained nothing that we could measure.

## What went wrong

**The tiles were on the stack at first.** A verified sum then took 140 KiB of it. On a program's thread with 128 KiB the frame stepped over the guard page, and tiles were written into the program's data. A tester found that before any caller of the verified sum was merged.
Tiles lie in scratch that the caller keeps, the sums are compiled with stack probes, and `Landed.FitsASmallStack` measures the depth.

# Averages, and 16-bit floats

**Decision.** `float16` and `bfloat16` use the block sums of the wider types, with their own loads and stores. `LC_AVG` divides the
exact sum just before the only rounding. Partial sums and the protocol know nothing of either.

## The problem
Training averages its gradients, often in 16 bits. The easy ways are all slightly wrong:

- Summing as floats and converting rounds twice. In `float16`, 1 + 2^-11 + 2^-24 becomes a tie as a float, and then 1 instead of 1 + 2^-10.
  It also doubles the bytes in shared memory, and needs a copy.
- Dividing the rounded sum rounds twice too, and the sum may overflow where the average does not: two `float16` of 60,000 do.
- Dividing first, as DDP does, rounds every input and loses small ones to underflow.

## How
A 16-bit number is widened to a double as it is loaded. The processor's conversions back go by way of float, so we round with one
addition of a power of two instead.

For the three narrow types, the kernel already had the sum as a double whose last bit is set if anything was dropped. A plain division of
that is enough. A rounding boundary has at most 25 bits and the number of ranks at most 20, so their product is a double with its last bit
clear. The total is therefore on the right side of it, and by more than the division's rounding can hide.

A double has no bits to spare. Its average takes the top 79 or more bits as an integer, divides, and keeps the remainder as a sticky bit,
one element at a time.

Six operands in cache, 8,192 elements, on one core of a busy 32-core virtual machine (AMD EPYC, AVX-512); the worst of three runs, each the best of 500 calls:

| | sum, ns an element | average | a partial of six, bytes an element |
|---|--:|--:|--:|
| `float64` | 1.3 | 26 | 8.5 |
| `float32` | 1.1 | 1.1 | 4.8 |
| `float16` | 2.3 | 2.3 | 2.8 |
| `bfloat16` | 1.4 | 1.6 | 3.0 |

The average of doubles is the weak spot. Assembling its bits instead of calling `ldexp` took it only from 31 ns. A vector kernel could divide
in two doubles and leave just the near ties to this code; it was not built, because DDP divides by itself and asks for a sum.

## What went wrong
- A truncated sum is accepted if both ends of its bound round alike, and we relied on those never both being zero. After a division they can,
  so an average of -0 would have come out as +0. The mask of negative zeros is now applied in that case too.
- The baselines add in the order of arrival and have no exact total to divide. They refuse averages and 16-bit sums.

## How we know it is right
MPFR divides the exact sum at the format's precision and range. The tests compare bits with that along random trees, on every kernel set:
all 65,536 numbers of each 16-bit type, ties built for six ranks with and without the least nudge, subnormals, overflow, and truncated partials.
Three faults were planted (no sticky bit for the remainder, none for the low limbs, the negative zero above), and each was caught.

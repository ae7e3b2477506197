# A sum that does not depend on the decomposition

## The problem

An allreduce is exact, but each rank rounds its own subtotal first. So 2 ranks and 4 gave different energies, which is what users ask about. The MD example
got round it by rounding every term to a multiple of 2^-24. The goal for `lc_sum_terms` was exactness at no more than twice the time of a plain loop.

## The roofline

A plain loop waits for each addition: 2 cycles a term on Zen 5, or 0.8 ns. It cannot be vectorised without changing its result. An exact sum has no such chain.
Cutting eight terms into three digits and finding their range takes about 14 vector operations, so under 4 cycles, or 0.2 ns a term. Beyond the caches, one core reads a term in 0.5 ns.

## What was built

- **No new kernel.** The terms are cut into blocks of 256, and [the accumulator](exact-sums.md) adds 64 of those as if each were a rank's vector. Its few limbs are then added
  across, into one integer of 51 digits that spans all doubles.
- **The digits have 43 bits,** so a million ranks can add them in a plain allreduce of integers. Nothing in the protocol knows of terms, and the call moves to any new path with the allreduce.
  The price is 416 bytes for each sum. Sending only the digits in use needs an agreement on the range first, which is a second collective.
- **The call is one request with [stages](../src/runtime/stages.hpp),** since its terms may be the output of an earlier request, and its own output must be rounded before a later one reads it.
- **A sum of zero is +0,** as in a loop that starts at 0. The allreduce's -0 would need another pass over the terms, and no terms at all would be a special case.

## Figures

One core of a busy machine, the best of nine runs, so only the ratios count. The terms are normal numbers. *Vectorised* is the plain loop under `-ffast-math`, and stands for the speed of memory.

| terms | plain, ns | vectorised | exact, with its rounding | exact / plain |
|--:|--:|--:|--:|--:|
| 1 | 2 | 3 | 146 | 90 |
| 100 | 48 | 5 | 281 | 5.8 |
| 300 | 200 | 18 | 418 | 2.1 |
| 1,000 | 777 | 66 | 688 | 0.89 |
| 10,000 | 8,087 | 980 | 2,379 | 0.29 |
| 1,000,000 | 815,829 | 108,280 | 307,415 | 0.38 |
| 30,000,000 | 25,465,840 | 15,318,398 | 14,798,026 | 0.58 |

The whole call, beside a plain loop and an allreduce of one double, on three ranks. Medians of nine alternated rounds, in us:

| terms on each rank | one node: loop | `lc_sum_terms` | three nodes over TCP: loop | `lc_sum_terms` |
|--:|--:|--:|--:|--:|
| 1 | 1.2 | 2.2 | 44 | 49 |
| 100 | 1.3 | 2.6 | 42 | 46 |
| 1,000 | 2.1 | 3.0 | 41 | 46 |
| 10,000 | 9.7 | 5.4 | 52 | 54 |
| 1,000,000 | 882 | 366 | 922 | 460 |

## Where the goal is missed

Under 300 terms, the 150 ns of carrying and rounding 51 digits show. And the kernels' work grows with the range of the terms. For a million of them, over the plain loop:

| exponents spread evenly over | kernels alone | with bins |
|--:|--:|--:|
| 60 | 0.37 | not used |
| 300 | 1.9 | 3.7, so not used |
| 1,900 | 10.4 | 3.5 |

So a batch whose sample spans over 500 exponents is added term by term, into 64 bins of 128 bits. The guess was that this would take 2 cycles a term. It takes 7.

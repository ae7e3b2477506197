# Looking for waste in the real step

**The changes of this page are not in the product.** They served only speed, and were left out when the fixes made beside them were taken up. The commits that it names are not in the history.

**Decision.** A long result is streamed into a library buffer that was summed in place (40929737). Where cores limit TCP, pieces are long with a late node too (21cef1f1).
Both gain with 8 ranks. **With 32 ranks on private buffers nothing gained, and all six leads stay missed.**

Figures are real exposed ms: network namespaces, agreed, a new seed for each round, shuffled order, every answer checked. None was wrong. Buffers are private unless a row says otherwise.
Up to 8 ranks ran on eight cores of a shared virtual Zen 5, and 32 on a virtual Zen 3. The switches, the script that played them and the bare copies are in e7f703bb.

## Where the time goes

We sampled every core each 100 us, on 4 nodes of 2 with nobody late. That nearly doubles the step, so the shares are rough. Of the samples in calls, leaving out reads of the clock:

| sending | receiving | sums | copies in and out | hashes | yields | our other code | the kernel's other work |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 20% | 14% | 12% | 12% | 5% | 18% | 11% | 9% |

Most yields were on a node that had finished, while another still had both cores at work. Asking the kernel what has left takes 0.4%.

With 32 ranks, a rank that is 4 ms late leaves 4.1 of 7.7 ms exposed on 4 nodes, and 9.1 of 13.2 on 16. So the others work throughout its lateness, and **the whole step is no longer than a calm one.**
No schedule for late ranks can gain there. Only less work can, and [most of that is moving bytes through memory](direct-reads.md#the-problem).

## Why `MPI_Alloc_mem` lost on one node

The guide's example sums in place. A result was then written through the cache, because the rank had just read those lines to stage them. But a library buffer is not staged: other cores fold it where it lies.
So each plain store had to take its line back from another cache. We infer that from the cure, and read no counters.

| in place, in a library buffer | before | after |
|---|---|---|
| 1 x 8 | 1.63; 1.70; 1.86 | 1.08; 1.21; 1.36 |
| 1 x 8, one late | 1.12; 1.16; 1.16; 1.24; 1.29 | 0.86; 0.86; 0.89; 0.95; 1.10 |
| 1 x 6, 6 MB | 2.13; 2.29; 3.17 | 1.58; 1.73; 1.99 |
| the example's move 2, where move 1 took 1.23; 1.34; 1.88 | 1.39; 1.45; 1.47 | 1.06; 1.16; 1.48 |
| 1 x 8 on two cores, one late | 3.47; 3.70; 3.70; 4.18; 5.08 | 3.75; 3.80; 3.82; 3.90; 4.32 |
| 4 x 8 | 5.76; 5.86; 6.16; 6.26; 6.44; 6.58 | 5.67; 5.93; 6.11; 6.44; 6.54; 6.57 |
| 4 x 8, one late, with the longer pieces too | 3.98; 3.98; 4.12; 4.14; 4.15; 4.31 | 3.62; 3.64; 3.76; 3.83; 3.85; 4.04 |

It concerns only nodes whose outputs add up to 32 to 64 MiB. Larger ones were streamed already, and smaller ones are not. The program then finds its result in memory, which a compute that ends at a deadline does not show.

## Long pieces with a late node

The rule shortened pieces for a late node's pipeline, even where each message costs more than the pipeline saves. It now takes the calm rule's 320 us, if sends are costly and the vector is quick: 4 MiB in 12.5 ms.
One rank is 4 ms late, or 1.5 ms on capped links.

| | before | after |
|---|---|---|
| 8 x 1 | 6.25; 6.47; 6.61 | 5.78; 5.81; 6.37 |
| 4 x 2 | 3.20; 3.24; 4.04 | 3.04; 3.09; 3.27 |
| 2 x 4 | 1.52; 1.60; 1.76 | 1.53; 1.58; 1.75 |
| 3 x 2, 3 MB | 2.35; 2.51; 2.73 | 2.07; 2.16; 2.52 |
| 4 x 2 on four cores | 8.61; 8.79; 8.83; 9.93 | 8.42; 8.95; 9.18; 9.40 |
| 4 x 2 at 2 Gb/s | 17.95; 18.35; 18.58 | 17.81; 18.40; 18.57 |
| at 4 Gb/s | 10.55; 10.97; 11.20 | 10.27; 10.32; 10.47 |
| at 5 Gb/s | 8.68; 8.79; 9.45; 9.78 | 9.19; 9.20; 9.41; 9.75 |
| at 10 Gb/s | 4.39; 4.68; 4.85 | 4.70; 4.98; 5.17 |
| eight more of those, because of that loss | 5.08 (4.61 to 5.39) | 5.08 (4.67 to 5.91) |
| 2 x 4 at 10 Gb/s | 4.33; 4.73; 4.73; 5.02 | 4.05; 4.18; 4.40; 4.53 |
| 8 x 1 at 10 Gb/s | 7.49; 7.66; 7.71; 7.90 | 7.44; 7.73; 7.75; 8.13 |

Always taking 256 KiB gained 18% on 8 x 1 and 12% on 4 x 2, but lost 9% at 4 Gb/s.

## Both, with 32 ranks

The median and range of six runs of 50 steps, on a quiet host. Only the rows with a late node among several could change, so the others show the noise.

| nodes | late | before | after |
|--:|---|--:|--:|
| 1 | nobody | 4.87 (4.57 to 5.36) | 4.96 (4.59 to 5.28) |
| 1 | one | 2.18 (1.91 to 2.36) | 2.18 (1.95 to 2.82) |
| 4 | nobody | 7.67 (7.45 to 8.44) | 7.91 (7.27 to 8.28) |
| 4 | one | 4.11 (3.87 to 4.29) | 4.15 (3.87 to 4.30) |
| 16 | nobody | 13.14 (12.37 to 14.48) | 13.28 (12.82 to 13.92) |
| 16 | one | 9.27 (8.86 to 9.98) | 9.12 (8.82 to 9.19) |

An earlier series was useless: its host kept our cores waiting for 65 to 270 s in a round of a minute, and the same code took 12.5 to 34.3 ms on 16 nodes.
**Such a host may cost us more than it need.** A core that it takes away during a yield counts against the yields' budget, which then ends lending and spinning. We did not test that.

## What did not gain

Medians with nobody late: of nine runs on 4 x 2 and 2 x 4, whose runs differ by a quarter, and of six on 16 x 2.

| | 4 x 2 | 2 x 4 | 16 x 2 |
|---|--:|--:|--:|
| unchanged | 5.40 | 3.33 | 13.14 |
| copies of 32 bytes at a time, with prefetching | 5.50 | 3.38 | |
| always streaming the result out | 5.55 | 3.18 | |
| folds and sums not streamed | 5.50 | 3.23 | |
| no splicing | 5.19 | 3.15 | |
| not asking the kernel what has left | 5.63 | 3.28 | |
| no breaks after the second staged piece | 5.23 | 3.52 | 13.48 |
| no direct folds | 5.64 | 3.54 | |
| no pacing | | | 12.96 |
| rows of four nodes | | | 13.41 |
| shared memory in huge pages | 6.49 | 3.48 | 12.47 |

- **Wider copies** are 15 to 35% quicker by themselves on the Zen 5. On the Zen 3, with all cores at work, streamed ones gain 6% on the way in and nothing on the way out. Two streams at once took up to three times as long there.
- **Huge pages** shorten the median step by 10% on 4 x 2, and by 6% on 16 x 2. The kernel spends about a fifth of a splice on finding pages. But the means on 4 x 2 are worse, we suppose because a new plan takes new blocks, whose collapse stalls a step.
  Even after 40 steps of warm-up, as in the last column, one run took 21.6 ms. They would need blocks that do not depend on the plan, and more memory.

Eight more rounds with 32 ranks had a busy host again, which waited for 9 to 118 s in each. Medians with nobody late:

| | unchanged | wider copies | streaming the result | both | not asking the kernel | folds not streamed |
|---|--:|--:|--:|--:|--:|--:|
| 16 x 2 | 18.7 | 17.5 | 16.8 | 18.5 | 17.7 | 17.7 |
| 4 x 8 | 9.3 | 9.9 | | | 9.9 | 10.1 |

Streaming the result won seven of the eight rounds, but not together with the wider copies, so that may be chance. It also leaves the program a cold result. It is the first thing to time again on a quiet host.

## What would reach the goals

Twice the best peer on 4 nodes is 5.5 ms. With an input that is never staged, summed in place, we take 6.3. Only a shared result as well is [quick enough](the-final-figures.md#the-real-step), and a private output cannot be that.
So no cheaper staging would do, not even [direct reads](direct-reads.md). It would take another data path, which sums among cores that share a cache and receives straight into the outputs.

## The published series

Fixed before it ran: five rounds of `benchmarks/compare.py fast --steps 60 --repeats 1`, with seeds 71101 to 71105, beside 0bf2be43 and every nonblocking peer. It replaces the manual's figures whatever it shows.

It ran on ca57334f, with library buffers and direct reads as further contenders. No run failed or was wrong, and the host kept our cores waiting for 4 to 23 s a round. [Every run](../benchmarks/results/fast-step.csv):

| nodes | late | ca57334f | 0bf2be43 | best peer | peer / ours |
|--:|---|--:|--:|--:|--:|
| 1 | nobody | 5.51 (4.75 to 6.27) | 5.19 (4.94 to 5.41) | 9.60, Open MPI 5 | 1.74 |
| 1 | one | 2.29 (2.16 to 2.45) | 2.32 (2.09 to 2.76) | 6.46, UCC | 2.82 |
| 4 | nobody | 8.08 (7.77 to 8.58) | 8.38 (7.89 to 8.86) | 10.42, MPICH 5 | 1.29 |
| 4 | one | 4.58 (4.43 to 6.21) | 4.25 (4.23 to 5.57) | 7.58, MPICH 5 | 1.66 |
| 16 | nobody | 14.35 (13.41 to 15.31) | 13.88 (13.18 to 17.36) | 13.30, MPICH 5 | 0.93 |
| 16 | one | 10.55 (9.45 to 11.19) | 10.73 (9.58 to 12.04) | 9.23, MPICH 5 | 0.87 |

**The two codes are level, so the leads moved only with the host and the peers.** The roofline was not measured again.
The worst row is 4 nodes with one late, where the new code's median is 8% longer, and it lost four rounds of five. The longer pieces reach that row, and on the quiet host it lost 1%. So they may cost nodes of eight a little.

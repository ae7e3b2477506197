# Nodes of 64 and 128 ranks

**Decision.** A node is cut into teams of 16, each with its own bundles and counters. No core matches all local halos. At most 32 pieces are folded at once, and a fold is divided among the node's memories.
**No machine of ours has more than 32 cores, or shows more than one memory.** So all that is said of larger nodes is modelled, and the gain from domains rests on stated figures.

Modelled figures are for `karsvik` with 8,192 ranks, on Karsvik's machine with only `ranks_per_node` changed, in us. Seeds and small changes move them by 20 to 30.

## What bound the step

It took 2,299 us on 128 nodes of 64, and 3,525 on 64 of 128. With none of our costs it took 1,841 and 2,532. A node of 128 reads 512 MiB to fold, which alone takes the modelled memory 1,340 us.

We expected the folds to be the limit. They were not on the critical path at all: 2,400 us of it were messages' costs. A node of 128 has 288 halo blocks for other nodes, and its 32 bundles held 128.
The rest left one by one, ran out of slots, and had to be offered.

With the table of that day, seed 77, pieces of 44 KiB and rows of 8. Each row adds to the one above, and the first had a free plan, which chose the same:

| | nodes of 64 | nodes of 128 |
|---|--:|--:|
| Before | 2,299 | 3,525 |
| Bundles for each team | 2,308 | 3,007 |
| The main engine's rank does not fold | 2,317 | 3,011 |
| **32 folds at once,** in place of 64 | 2,278 | 2,822 |
| 24 | 2,211 | 2,809 |
| 18 | 2,196 | 2,780 |
| Four engines, with 24 | 2,997 | 4,038 |

- Sparing that rank shows nothing, since the model gives work to drivers last. A real one looks as often as any rank, and a fold would keep it from 150 messages for 250 us, so we kept the rule.
- The modelled memory serves in turn, so each take waits behind all running folds. That overstates what fewer folds gain. 18 cores just fill it, and slower cores would not, so we stopped at 32.
  An earlier trial with guessed costs gave 3,115 us with no cap, 2,674 with 64, and 2,653 with 24.
- With four engines, 96 pieces were too few to be divided at all.
- Pieces of 64 KiB gave 2,171 and 2,833 with 24 folds, so we first thought that pieces need not follow the ranks. That was wrong: see below.

## Where it ends

With all of this, contention charged, seed 4711, a free plan, and four steps after 12. The second table is a what-if: that day's, with the engines' rows halved.

| | pieces | that day's table | engines halved | target |
|---|--:|--:|--:|--:|
| Nodes of 64 | **64 KiB** | 2,190 | 2,062 | 2,000 |
| | 44, forced | 2,317 | 2,037 | |
| | 32, forced | | 2,067 | |
| Nodes of 128 | 64 | 2,952 | 2,762 | 2,800 |
| | **44** | 2,825 | 2,650, forced | |
| | 32, forced | | 2,648 | |

So on a card, a piece of all local ranks is now 5.5 MiB at most, which shortens pieces from 89 ranks on, down to 32 KiB. **Both targets are missed with that table,** and nodes of 64 would miss theirs even with engines twice as quick.
Their first piece is folded 200 us after the ranks arrive, and the link then has 475 us of work. Dividing the first folds among idle cores, also in a single domain, is the next thing to try.
The charge for contention is lost in the noise: with a forced plan, 2,317 and 2,835 with it, and 2,359 and 2,862 without.

## Contended words

`benchmarks/rig/contention.cpp`, on a virtual EPYC. Medians of 2,000 rounds, in us, for each of three runs:

| cores | all draw a ticket at once | three takes, posted to seen finished, less the work | the same, if only the first 16 look all the time |
|--:|--:|--:|--:|
| 4 | 0.21; 0.29; 0.22 | 1.07; 1.49; 0.98 | |
| 8 | 0.35; 0.37; 0.36 | 1.46; 1.41; 1.34 | |
| 16 | 0.64; 0.67; 0.63 | 1.61; 1.72; 1.51 | |
| 24 | 1,897; 0.76; 0.94 | 1.48; 1.49; 1.70 | 1.54; 1.83; 1.67 |
| 32 | 1.06; 25,635; 0.93 | 1.90; 1.75; 2.08 | 1.63; 1.66; 1.67 |

The host took cores away in that hour, and a thread that has lost its core stays behind the beat, which gave the two wild figures.
An update takes 0.03 to 0.04 us, and the model charges 0.04. That is less than we had feared: 128 tickets take 5 us. So **tickets remain one word,** since they define the order of arrival, and so do the claims of each queue.
Each further core that looks adds about 0.02 us to a take. So ranks beyond the first team look only every 0.125 us times the node's ranks, unless they have just found work.
The count of awake ranks is by team. While a rank stages, the others watch only the entry that held them up. A halo's poster uses the progress that somebody else has last read.

## Local halos

One rank used to match every block that stays on the node, before the exchange could commit. Now each rank adds up hashes of its own, as nodes do, and the fold adds one word for each rank.
The lists are compared only to name a mismatch. Each receiver looks its blocks up in their senders' tables.

**That change brought a loss that we nearly missed.** Blocks got memory apart from their table, and so began on a page. On the Zen 4 where we worked, a halo and a scalar were level. On the quiet machine, among eight ranks of one node, they took
101, 95 and 89 us where they had taken 38, 53 and 46. We blame `memcpy`'s string instruction, which is known to crawl on some of AMD's processors when the destination lies 16 bytes further into its page.
Blocks are now copied out by `copy_lines`. That line alone, in turn on the quiet Zen 3, gave these mean exposed times in us:

| ranks | `memcpy` | `copy_lines` |
|---|--:|--:|
| 2 | 84; 74; 88 | 22; 18; 15 |
| 8 | 83; 83; 96 | 42; 41; 40 |
| 16 | 117; 103; 110 | 78; 73; 74 |
| 32, disturbed by the host | 2,540; 506; 439 | 2,265; 353; 764 |
| 16 on two nodes | 368; 327; 331 | 298; 267; 284 |

So eight ranks are level with the old code again.

## What did not gain on nodes of 8

On the rig, old and new in turn, in us:

| | old | new |
|---|--:|--:|
| A rank's call | 5.5; 5.6; 5.4 | 5.5; 5.2; 5.0 |
| posting a halo | 11.9; 10.2; 10.5 | 10.8; 10.4; 10.0 |
| the scalar, right after it | 1.4; 1.4; 1.4 | 1.4; 1.3; 1.3 |
| finishing the halo | 5.2; 4.8; 4.6 | 6.7; 6.4; 6.6 |
| The halo's fold, once for the node | 12.2; 8.7; 9.9 | 2.2; 2.1; 2.8 |
| A claim | 2.6; 2.7; 2.4 | 2.7; 2.5; 2.6 |
| The engine, for each rank's halo | 1.0; 3.4; 2.8 | 3.8; 4.0; 2.7 |

So these are level, although a table now shares a page with its digests' parts, and a slot with its entries. The scalar shows why: the same code takes 1.4 us when it is warm.
Probes along a call found 0.5 to 1.3 us between almost any two, and 4 us each in lending and filling a halo's table. It is misses, evenly spread, and we believe mostly of code.

- **Prefetching** ten shared lines as a call begins gained nothing: the vector's post took 4.8 to 7.5 us with it, and 4.3 to 6.0 in the old code, on a busy machine. It was not kept.
- **Batched claims** had been estimated at 100 us of the step. In the model, among 1,024 ranks, a claim of 0.4 us in place of 2.35 gave 1,961 us against 1,957, because the engines bound that step. They were not built. A call of 2 us gave 1,871, so the calls matter more.

## Domains

A fold of many inputs is only opened by the rank that claims it. One rank of each domain sums that domain's inputs, and the last to finish makes the fold from those sums.
Early folds, sums ahead and stragglers see the same `FoldBoard` as before.

| Option | |
|---|---|
| A `FoldBoard` for each domain, and one above them | A late rank's domain would have no sum, so there would be nothing to send ahead. Not built. |
| Each domain folds some pieces whole | It still reads every input. |
| **Dividing each fold** | Each domain's sum is written and read once more: 14% more bytes with 16 ranks in a domain, and 29% with 8. So domains are taken together until they average 16. |

A domain's sums are left to its ranks for 100 us, or 10 ms on shared cores, and then to anybody. A sum that is longer than its room, as very wide data on a single node gives, is dropped, and the fold reads the inputs.
Only the node's lowest rank asks hwloc. Each entry carries its rank's domain, so ranks need not agree on anything.
The result still lies in one place, and takes go to any rank.

Modelled, on nodes of 128, with seed 4711 and a forced plan. The figures for the machines are assumed:

| domains | what can cross, GB/s | whole folds | divided |
|--:|--:|--:|--:|
| 2 | 100 | 4,373 | **3,021** |
| 8 | 100 | 6,734 | **3,315** |
| 8 | 400, so no limit | **2,835** | 2,989 |

So dividing costs 5% where remote memory is free. With domains that are only caches, that may be the real case: `LATECOMER_DISABLE=domain-folds` tells.

## Page tables and descriptors

Every rank mapped every input. Now it maps its own domain's, and a domain of over 128 ranks is cut into parts of 64 or fewer. Real, with sums of 4 MiB on four shared cores, one run:
35 MiB of page tables for 64 ranks and 224 for 256, where an earlier build had 39 and 464. Up to 128 ranks in one domain they still grow with the square.

A single node has no engines, so its ranks no longer open each other's doorbells, which halves their descriptors. Elsewhere `lc_init` raises the soft limit if it must. A node's total still grows with the square, as any rank may have to read any other's library buffers.

## The model against real nodes

`calm` on one node, with library buffers: the median step less its compute, in us. The model has that machine's 8.3 GB/s for a core, and 71, 95 and 79 GB/s for all of them.

| ranks | a halo and a scalar: real | modelled | with 4 MiB too: real | modelled |
|--:|--:|--:|--:|--:|
| 8 | 39; 36; 37 | 52 | 873; 655; 697 | 590 |
| 16 | 59; 68; 59 | 74 | 1,152; 1,005; 1,064 | 833 |
| 32 | 2,159; 112; 179 | 167 | 6,877; 1,755; 2,729 | 1,947 |

On 8 and 16 ranks the model is 15 to 22% too quick with a vector, and 25 to 40% too slow without. The machine's figures were measured on another of its kind, 45 minutes earlier.
**The runs on 32 ranks confirm little.** The host kept our cores waiting for 17, 1.3 and 5 s in the three rounds. In the quietest the model was 11% too slow with a vector. An earlier set was worse: 5,680 to 15,615 us, and 10,520 to 19,778 with the old code.
With two domains made up for hwloc, those 32 ranks took 5,968, 1,951 and 6,011 us, with every answer right. In the quiet round that is a loss of 11%, on a machine where dividing can gain nothing.

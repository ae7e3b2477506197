# Within a node

**Decision.** Whoever waits sums what has arrived, in pieces that it claims. For small values each rank reads the others' and sums them itself.

The target, for 16 ranks and 4 MiB, is the time after the last arrival against the better of tuned Open MPI and MPICH. **Three of the
six goals are missed, and a fourth did not hold when repeated.** The one for 8 bytes [was met later](#small-values-again-every-rank-for-itself).

| goal | wanted | measured | |
|---|--:|--:|---|
| private buffers, one rank late | 2.5x | 2.7x | met once; **1.8x when repeated** on another machine |
| library buffers, one rank late | 6x | 17x | met |
| 32 ranks on one core | no collapse | 1.5 to 2.4x | met, against Open MPI told to yield and otherwise untuned |
| private buffers, no skew | 1.8x | 1.5x | **missed**: memory traffic |
| library buffers, no skew | 6x | 3.6x | **missed**: merely reading the inputs would give 4.7x |
| 8 bytes | 1x | 0.5x | **missed**: cache-line transfers, and a long path through the code |

Everything here was measured on 32-core virtual machines (AMD EPYC, AVX-512) that ran nothing else, with every answer checked. Their hosts
differ and have other tenants, so only figures within one table compare. The exceptions, from a shared machine, are the profiles and the shim's own figure.
Times are us after the last arrival unless it says otherwise.

## The design

**Ranks that wait claim folds** (`protocol/schedule/fold_board.hpp`). MPI gives each rank a fixed share, so nothing is summed until the last one
comes. Here no work belongs to anybody: the early ranks reduce their inputs to one partial sum while they wait, and then add the late
input piece by piece as it is copied in. In the prototype, the late rank folding its own data took 1,985 us and the waiting ranks 796.

**Memory is a memfd**, opened by the others through `/proc`. A file in `/dev/shm` needs a name, survives `kill -9`, and fails in a
container that allows 64 MB there. The price is that ranks must see each other's `/proc/PID/fd`. It was not chosen for speed.

**Spin, then sleep** (`runtime/core_budget.cpp`). With a core for each rank, a waiter spins for 3 ms, yielding after the first 20 us. With
fewer cores it yields at once and sleeps on a futex after 50 us, about what sleeping costs. These limits were reasoned, not searched.

## Against tuned peers

`benchmarks/compare.py node`, without Gloo; the median of three runs, and their range.

| 16 ranks | private buffers | library buffers | Open MPI | MPICH |
|---|--:|--:|--:|--:|
| 4 MiB, no skew | 3,311 (3,194 - 3,367) | 1,377 (1,294 - 1,392) | 5,009 (4,899 - 5,135) | 5,530 (5,219 - 5,949) |
| 4 MiB, one 3 ms late | 1,771 (1,623 - 1,990) | 285 (280 - 293) | 4,904 (4,487 - 4,914) | 4,775 (4,770 - 5,292) |
| 8 bytes, no skew | 5.1 (4.9 - 5.2) | 4.9 (4.9 - 5.5) | 2.8 (2.6 - 2.9) | 3.9 (3.9 - 3.9) |
| 8 bytes, one 400 us late | 7.4 (6.8 - 8.1) | 8.1 (7.3 - 8.4) | 3.7 (3.6 - 4.1) | 7.7 (7.3 - 8.1) |
| whole `one-late` step | 4,447 (4,297 - 4,712) | 3,302 (3,211 - 3,350) | 6,818 (5,945 - 7,278) | 7,217 (7,186 - 8,217) |
| 32 ranks on one core, 8 bytes | 1,095 (1,082 - 1,100) | 1,112 (1,088 - 1,114) | 1,647 (1,634 - 1,664) | not run |
| the same, whole step, ms | 67 (63 - 75) | 45 (44 - 45) | 106 (91 - 107) | not run |

Tuning chose Open MPI's nonblocking ring (Rabenseifner with a late rank) and, for 8 bytes, its `coll/sm`. In the last two rows Open MPI
only yields when idle. The [baseline](baseline.md) had us ahead of MPI at 8 bytes; that was against defaults, and did not survive tuning.

The same again at commit a285220, on another such machine and with Gloo. **The first goal was missed this time**: with private buffers and a late rank
we led by 1.8, not 2.7, partly because the search found a faster MPICH. The lead in the whole step with private buffers all but vanished.

| 16 ranks | private buffers | library buffers | Open MPI | MPICH | Gloo |
|---|--:|--:|--:|--:|--:|
| 4 MiB, no skew | 3,930 (3,801 - 4,102) | 1,347 (1,337 - 1,427) | 5,088 (4,921 - 5,399) | 6,394 (5,217 - 6,917) | 18,862 |
| 4 MiB, one 3 ms late | 2,282 (1,779 - 2,382) | 292 (286 - 308) | 4,394 (4,192 - 4,534) | 4,128 (3,963 - 4,364) | 17,561 |
| 8 bytes, no skew | 4.5 (4.3 - 5.1) | 4.9 (4.7 - 5.0) | 2.5 (2.3 - 2.6) | 3.3 (3.0 - 3.4) | 850 |
| 8 bytes, one 400 us late | 5.5 (4.5 - 5.7) | 5.7 (5.1 - 5.8) | 2.4 (2.2 - 3.0) | 3.9 (3.0 - 7.1) | 819 |
| whole `one-late` step | 5,424 (5,207 - 6,070) | 3,339 (3,032 - 3,391) | 5,758 (5,721 - 6,849) | 9,947 (9,054 - 10,295) | 26,824 |
| 32 ranks on one core, 8 bytes | 1,083 (1,079 - 1,106) | 1,105 (1,096 - 1,118) | 1,596 (1,566 - 1,599) | not run | not run |
| the same, whole step, ms | 64 (64 - 65) | 43 (43 - 46) | 94 (93 - 94) | not run | not run |

The floors on the first machine, for 16 threads with 4 MiB each and no library:

| read its own | copy its own, past the cache | read a sixteenth of everyone's | copy one shared vector out | see another's store |
|--:|--:|--:|--:|--:|
| 293 | 1,296 | 1,057 | 1,106 | 0.23 - 0.40 |

The prototype's 308 us on library buffers, from which the goal of 6 came, is not to be had here: any sum has to move the inputs between
cores, and we are within 30% of doing only that. Private buffers add a copy in and a copy out, and those three floors add up to the 3,300
that we see. Only fewer passes would help.

## Large vectors: what was tried

**Stores that bypass the cache: kept.** They had done nothing in a microbenchmark on a busy machine. Two rounds, each the median of three
runs' lower quartiles:

| 16 ranks, 4 MiB, private | no skew | one late |
|---|--:|--:|
| `memcpy` both ways | 4,088, 4,254 | 2,046, 2,307 |
| copy out past the cache | 3,979, 4,187 | 2,000, 2,678 |
| copy in past the cache | 3,127, 3,586 | 1,742, 2,398 |
| **both** | **3,045, 3,426** | **1,746, 1,845** |
| both, pieces of 64 KiB instead of 32 | 2,947, 3,473 | 1,881, 2,034 |

We had expected the gain on the way out. It is on the way in, and even for vectors that fit the cache (128 KiB: 126 to 92, 130 to 88),
probably because a line is slower to fetch from a distant core's cache than from memory. With 4 ranks it is a tie and with 2 it can lose
(32 KiB: 6.9 to 12.1), so it starts at 8 ranks, a number that was not itself measured. Copying out past the cache costs 10 to 30% at
2 MiB on few ranks and leaves the user a cold result, so it starts at 64 MiB for the node.

**A copy loop of our own: kept.** There was a cliff at 256 to 512 KiB. Forbidding glibc its `rep movsb` removed it, and so does a plain
loop: at 256 KiB, 134 to 61 us on 2 ranks, 207 to 109 on 4, 257 to 168 on 16. Other sizes did not move beyond the noise.
Neither change was measured on Intel, and other architectures still use `memcpy`.

Both together (`899fda4`), alternating with the commit before, in two rounds on a third host: no skew 4,311 and 4,725 became 3,158 and
3,627; one late 2,325 and 3,318 became 1,837 and 2,649.

**Staging in cells that are reused while still in cache: dropped** (`2a17d86`, "node: stage private inputs in reused cells, helping only
when ahead"). It should have saved a whole pass through memory. The first version, in which every stager helped with folds, took
6,806 - 7,864 with no skew and 5,769 - 6,541 with a late rank, on a slow host where MPICH took 9,285 - 12,493 and 8,484 - 9,206. We blamed
the late rank for stopping to help. Helping only when ahead did not rescue it. The best of three runs on a very noisy host, with the
result copied out past the cache:

| | no reuse | cells, no helping | always helping | helping when ahead | and waiting 20 us for a cell |
|---|--:|--:|--:|--:|--:|
| no skew | 4,952 | 4,600 | 5,050 | 4,722 | 5,587 |
| one late | 2,367 | 2,761 | 3,031 | 2,704 | 3,115 |

At best 7% with no skew, which is within the noise, and worse with a late rank. Keeping the data in its writer's cache was the wrong aim, as the opposite then showed. (A first draft used `std::ranges::copy`, which
compiled to a loop over bytes and doubled the time.)

**Folding back to front: dropped** (`ebecfb8`, "protocol: a single node folds back to front"). The end of an input is what the cache still
holds. On library buffers it gave 1,935 - 2,302 against 2,161 - 2,701 with no skew, but 428 - 934 against 305 - 480 with a late rank, which
is the case that the library is for.

**Other piece sizes: no difference.** On library buffers 16, 32 and 64 KiB gave 1,314, 1,362 and 1,348.

## Small values

The last arriver drew a ticket, wrote its entry, read the others', claimed, folded, published, recorded the result, acknowledged, voted and
committed: by our count a dozen cache-line transfers in a row, since every waiter polled the same lines and raced it for each step. Now:

- Waiters watch only the commit, and look at anything else every 20 us. A last arriver that leaves without folding (a nonblocking call)
  says so in a line of its own. Claims and the ledger's compare-and-swaps are as before, so a paused rank is no new case.
- The last arriver prefetches all the entries and the lines that it will write, and the promises share a line with the commit. That
  leaves five transfers: ticket, entries, ledger, and at the waiter ledger and result.
- A third of a call on one rank was `Call::reduction`, stalling as it returned a small structure. It is now inline.

That was worth much less than the count promised. Three rounds, each the median of three runs; where the cores lie changes from run to run:

| 8 bytes | 2 ranks | 4 ranks | 16 ranks | 4, one late | 16, one late |
|---|--:|--:|--:|--:|--:|
| before | 2.2, 1.7, 1.4 | 2.9, 3.0, 2.7 | 4.3, 4.7, 5.0 | 3.6, 4.5, 3.7 | 5.5, 7.9, 7.2 |
| **now** (`ca2e603`) | 1.7, 1.9, 1.5 | 1.6, 2.8, 2.8 | 4.2, 4.9, 4.7 | 2.5, 4.6, 2.6 | 5.0, 7.3, 6.8 |
| now, without the prefetches | 1.8, 1.9, 1.5 | 2.3, 3.0, 2.9 | 5.0, 5.3, 5.1 | 2.8, 3.8, 2.9 | 5.9, 6.9, 6.9 |
| Open MPI, blocking, untuned | 0.3, 0.6, 0.6 | 1.1, 1.2, 1.5 | 2.8, 3.2, 3.0 | 1.8, 4.6, 1.7 | 5.1, 7.1, 6.2 |

It is about half a microsecond with a late rank, and within the noise without. On another host, switching off just the first two changes
took 16 ranks from 4.1 and 3.9 to 4.7 and 4.8, and 4 ranks from 2.3 and 2.2 to 2.5 and 2.4. We keep them on that evidence, which is thin.

Tried without gain: waiters that keep prefetching the result; spinning without `pause`; looking every 100 or 1,000 us; no early
folds; never yielding (perhaps a little faster, but it would starve other programs); link-time optimisation
(at most 10% of a call on one rank, nothing on two).

What is left: a call costs 0.6 us with no other rank at all, where MPI's costs 0.1, and the profile is flat. Tickets are drawn one
after another from one line. And agreement puts the ledger's transfers after the data's, where MPI has only the data's. Entries at fixed
places instead of tickets might close part of the gap, but they are a second protocol that must still detect mismatched calls, and were
not built.

## Every size

No skew, private buffers, the median of three runs. Both MPIs are blocking, with `malloc` keeping its memory, and otherwise untuned.

| ranks | | 16 B | 256 B | 1 KiB | 4 KiB | 16 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB | 16 MiB | 64 MiB |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | Latecomer | 1.0 | 1.3 | 1.7 | 2.5 | 4.4 | 14 | 61 | 214 | 1,125 | 5,740 | 25,454 |
| | better MPI | 0.3 | 0.4 | 0.6 | 2.7 | 14 | 18 | 135 | 289 | 1,038 | 7,546 | 45,000 |
| 4 | Latecomer | 2.9 | 3.3 | 5.3 | 8.0 | 12 | 34 | 109 | 433 | 1,915 | 7,865 | 30,625 |
| | better MPI | 1.4 | 1.8 | 3.2 | 14 | 30 | 69 | 406 | 1,205 | 3,660 | 15,832 | 58,730 |
| 16 | Latecomer | 6.4 | 5.7 | 9.9 | 15 | 22 | 53 | 168 | 616 | 3,456 | 13,727 | 55,556 |
| | better MPI | 3.4 | 4.3 | 7.8 | 17 | 57 | 185 | 606 | 1,477 | 8,098 | 34,470 | 141,328 |

There is no cliff. From 4 KiB we are ahead, or within 10% (2 ranks, 4 MiB). **Up to 1 KiB we are 0.7 to 3 us behind, so the MPI shim
misses its goal of 10% there** (back to back on 4 ranks of a busy machine, it took 1.2 to 1.7 times Open MPI's time for 8 to 256 bytes).
It cannot hand those sizes to MPI and keep the sums exact.

## Small values again: every rank for itself

The section above ended with what was left: tickets from one line, and the ledger's transfers after the data's. Both are gone for operations of up to
1 or 2 KiB (`shm/small_exchange.hpp`). Each rank has a fixed line for each operation of the window, with its call and its value in it. Every rank reads all
the lines, compares the calls and sums for itself. That is one transfer, where we had five.

The hard part was the agreement. If a rank succeeds as soon as it has seen everyone's line, a watchdog that freezes the ledger at that moment must count the
operation, or the others get an error for it. We considered three ways.

| | why not |
|---|---|
| One leader sums and commits, with the result in the commit's line | Two transfers, and the leader may be away computing. It is what Open MPI's `coll/sm` does, so at best a tie. |
| Whoever sees all the lines commits in the ledger | With no skew everybody does, and 16 ranks queue for one line. |
| The freezer reads the lines, and commits what is complete | Recovery would have to understand calls and slots that are being reused. |

Instead a rank writes "I have decided *k*" into a line that nobody else reads, and then looks at a flag that nobody writes. Both are cache hits. The freezer sets
the flag first and then collects the decisions, so one of the two sees the other. The ledger lags by any number of operations until somebody needs it.
`models/alone.pml` checks this, and fails if either pair of steps is swapped. 66 real jobs on one node, with ranks killed, paused, aborted and shrunk, broke no promise.

Real, blocking calls on private buffers, us after the last arrival, three runs in turn. "Tickets" is the same build with the exchange switched off.

| 16 ranks | 8 B | 8 B, one 400 us late | 128 B | 512 B | 2 KiB | 8 KiB |
|---|--:|--:|--:|--:|--:|--:|
| tickets | 4.8, 4.4, 4.9 | | | 7.5, 6.5, 7.4 | **9.7, 9.2, 10.1** | **14, 15, 14** |
| exchange | **1.9, 2.1, 2.1** | **2.2, 2.3, 3.8** | **2.9, 3.1, 3.2** | **4.7, 4.7, 4.7** | 11.6, 12.2, 11.5 | 31, 30, 25 |
| Open MPI | 3.1, 2.6, 2.9 | | 4.1, 3.3, 3.7 | 8.3, 6.5, 7.0 | 12.1, 10.5, 10.9 | 45, 36, 41 |
| with `coll/sm` | 2.7, 2.5, 2.7 | 2.8, 2.9, 2.8 | | | | |

| 4 ranks | 8 B | 8 B, one late | 128 B | 512 B | 2 KiB | 8 KiB |
|---|--:|--:|--:|--:|--:|--:|
| tickets | 1.5, 2.7, 3.1 | | | 2.4, 4.0, 4.6 | 3.1, 5.5, 5.8 | 5.1, 8.6, 9.8 |
| exchange | 1.3, 1.7, 1.4 | 0.9, 1.4, 2.5 | 1.9, 1.5, 1.9 | 2.2, 1.9, 2.4 | 2.9, 3.7, 3.6 | 5.9, 6.3, 8.5 |
| Open MPI | 0.8, 1.1, 1.2 | | 0.9, 1.4, 0.9 | 1.4, 2.1, 1.7 | 1.9, 3.1, 2.3 | 17, 19, 20 |
| with `coll/sm` | 0.6, 1.2, 1.7 | 0.6, 1.4, 2.8 | | | | |

On 16 ranks we now take 0.8 of Open MPI's best time, where the goal was 1.2. **On 4 ranks it is still 1.2, and twice at 128 bytes.** What is left there is our
own code: a call takes 0.3 us on one rank in a loop, and 0.7 when it comes cold after computing, against MPI's 0.1. The profile is flat.

The work grows with the square of the ranks, so the exchange is used while a rank reads 16 KiB at most, for at most 2 KiB each, and on at most 128 ranks.
That last number was not measured. The simulator still models a single node's small values with tickets.

## Private buffers, read directly: dropped

[A later try](direct-reads.md) found where it pays.

Private inputs are copied into shared memory first. `process_vm_readv` lets the waiting ranks fetch a late rank's pieces side by side instead, into scratch that
stays in cache. By arithmetic that should have taken 3,300 us to 2,200. We built it ("node: let waiting ranks read a late rank's private input directly"),
and it gains nothing.

The arithmetic forgot the pages. The kernel pins each one under a lock that covers 2 MiB, so readers of one process take turns. 4 MiB in pieces of 32 KiB, real, us:

| readers | of one process | the same, huge pages | each reads a share of all | the same, huge pages |
|--:|--:|--:|--:|--:|
| 1 | 529 - 727 | 318 - 321 | | |
| 7 | 350 - 391 | 141 - 170 | 1,168 - 1,493 | 763 - 873 |
| 16 | 360 - 450 | 136 - 162 | 1,599 - 1,704 | 1,117 - 1,266 |

Sixteen cores together are about as fast as the late rank's own copy, and meanwhile do nothing else. The whole allreduce, 16 ranks, 4 MiB, real: the median of
18 runs in shuffled order, and their quartiles.

| | no skew | one 3 ms late, staged | one late, read directly |
|---|--:|--:|--:|
| as it is | 2,847 (2,632 - 3,390) | 2,063 (1,808 - 2,912) | 2,292 (1,998 - 2,452) |
| pieces of 128 KiB | 3,120 (2,724 - 3,417) | 1,915 (1,767 - 2,168) | 2,144 (1,967 - 2,232) |
| copying results out before folding | 2,924 (2,708 - 3,461) | 1,868 (1,757 - 2,231) | 1,924 (1,815 - 2,331) |
| both | 2,914 (2,637 - 3,102) | 2,054 (1,840 - 2,149) | 2,319 (2,033 - 2,526) |
| the last rank stages through the cache | | 2,202 (2,044 - 2,542) | |

None of the variants of staging is beyond the noise, so nothing changed. In three runs on another such machine, reading *every* input directly took 3,375, 4,204
and 3,653 with no skew, where staging took 2,365, 3,043 and 3,353, and Open MPI's nonblocking ring 4,485, 5,821 and 5,008. From 64 KiB to 1 MiB with a rank late, direct reads
were 20 to 75% slower. So **the goals of 1.8 and 2.5 times MPI's speed stay missed, or are met only on a good day:** 1.5 to 1.9 with no skew. The floor with a rank late is that
16 ranks write 64 MiB of results, which takes 1,100 us by itself.

Between nodes we had blamed the late rank's two copies for `karsvik` on private buffers. That was wrong too: `calm` takes 1,642 us where `karsvik` takes 1,661
(modelled, 1,024 ranks). Every core of every node is busy, with 300 us of copying in, 230 of folding, 300 of copying out and 80 of sums and messages.
A direct read is a copy as well, so it saves no core any time: with the measured cost of the pages `karsvik` took 1,666. In blocking calls the halo lines the ranks up,
nobody is late for the vector, and both take 2,076. A rank that folded an eighth of the pieces from its own buffer, without staging them, would save
at most 37 us, and nobody could do that work for it while it computes. **1,600 and 1,850 us are out of reach while each rank makes two copies.** Library buffers make none.
At 8,192 ranks the two figures are 1,688 and 2,106 (modelled, 20 steps).

A rank does now fold its share from its own buffer: see [direct folds](direct-folds.md).

Whoever tries again should know what else the trial needed: a number read along with every piece, because a dead rank's pid can be given to another process; no
complaint about a buffer that vanishes once the ledger is frozen; and that only a rank's own thread may touch its buffer in place.

## Cores shared with other programs

*Overturned: it was the yield. See [a busy neighbour](busy-neighbour.md).*

A newcomer ran LAMMPS on 4 ranks at a load of over 200, and the shim took 1.55 s where plain Open MPI took 0.18. We suspected the yield, which gives another program a whole time slice, and tried not yielding for 100 ms after
one had taken a millisecond. Real loop times in s, alternated, with a busy loop on each rank's core and the rest of the machine busy too:

| | plain | the shim | the trial |
|---|---|---|---|
| the trial sleeps after 50 us | 0.65, 0.77, 0.50, 0.56 | 0.84, 0.70, 0.99, 0.46 | 0.18, 0.20, 0.70, 0.46 |
| it spins for 3 ms | 0.32, 5.33, 0.41, 1.15 | 0.27, 0.37, 0.27, 1.82 | 0.28, 0.43, 0.50, 1.12 |

That neither reproduces the loss nor shows a sure gain, so nothing changed. Sleeping early looks worth a proper trial on a quiet machine.

# How the benchmark times and checks

**Decision.** One player drives every library through one small interface. It rewrites inputs and checks results inside the compute time, and peers are tuned before they are compared.

A 4 MiB result must be checked on every rank, in every step, inside 700 us of compute that also has to write the next input. And the
peers must be timed by the same rules. All figures are from a 32-core virtual machine (AMD EPYC, AVX-512) that other work kept at a load
average of 10 to 250. They support the choices below; none is a result for the library.

## One player
`tools/bench` plays steps against a small interface and does not link the library. Ours, the baselines, both MPIs and Gloo implement that
interface. All bookkeeping goes through one integer allreduce, outside the timing, so a new peer costs little.

## Inputs: a ring, not a long window
| writing 4 MiB, medians of three runs | us | memory a rank |
|---|--:|--:|
| drawing every value afresh | 27,200 | none |
| copying a shifting window of a 4 MiB pool | 119 to 131 | 4 MiB |
| going round a ring of 16,381 values | 55 to 66 | 128 KiB |

The ring was chosen less for that than for what follows from it. All ranks shift alike, so a run has only 16,381 different sums, and the
ranks can share out working them out with MPFR: 3 ms a rank with 16 ranks, and the same with 8,192. The plan had been to check every
element in small jobs and a sample in large ones. With the table, size no longer matters. The price is that a piece misplaced by a
multiple of 16,381 elements would pass; the length is prime so that no piece size is one. The library's own tests use data that does not repeat.

Values come from series of our own rather than from `log` and `exp`, because one rank works out another's inputs, perhaps under another C library.

## Checking: as much as fits, and never less than everything once
A rank checks block by block until its deadline. Whatever the time, it checks one block common to all ranks and its 1/n share, so every
element of every step is seen by somebody even with 32 ranks to a core.

`memcmp` with a slow path for blocks that differ would have been the quickest for us, and would have made the peers, whose every block
differs, pay more for being checked. One loop now compares, bounds the error and hashes, at one cost for everybody.

**Wrong guess: two lanes keep up with memory.** The first loop used 16-byte vectors (`bench: a step player that times and checks any
library`, b521d8a) and took 440 to 515 us for 4 MiB. Fixing its split loads changed little. With Highway (`bench: compare results with the
widest vectors; say what a run left out`, 34966be) it takes 155 to 195 us, and ranks with a core each usually get through most or all of their vector.

**Wrong guess: checking that ends before the deadline cannot change the timing.** `one-late`, 4 ranks on one node, median step in us,
five runs of each in turn:

| | `--check due` (28% read) | `fit` (85 to 100%) | `all` |
|---|---|---|---|
| shared buffers | 1,333 to 1,356 | 1,547 to 1,562 | 1,552 to 1,567 |
| private buffers | 2,063 to 2,242 | 2,003 to 2,224 | 1,999 to 2,222 |

Arrivals in the shared runs were on time (18 us over at most). A later set put the gap at about 120 us. Checking before writing the input
instead of after changed nothing (1,538 to 1,603 against 1,578 to 1,607), so it is not the input that gets evicted. The likely cause, not
proved, is that the next sum overwrites lines that every rank now has in its cache. `fit` stays the default although `due` would flatter
us: a program that never reads its result does not exist. A comparison with figures taken without reading should use `--check due`.

## What a step is
A step ends when its last rank is done, and the steps add up to the run. Taking each step's slowest rank instead would count one delay
twice, once on the rank that caused it and once on those that wait in the next step. There is no barrier between steps, so a schedule
that lets some ranks go early keeps that advantage: for Open MPI's default, 16 ranks, the time after the last arrival was 6,350 us where the exposed time was 6,070.

## Tuning the peers
`benchmarks/compare.py` tries each axis of settings once, keeping what is 3% faster, and then takes turns. 16 ranks, 4 MiB, one rank
3 ms late, median us after the last arrival, single tuning runs:

| Open MPI 4.1.4 | | MPICH 4.0.2 | |
|---|--:|---|--:|
| blocking ring | 5,598 | blocking, default | 4,129 |
| nonblocking Rabenseifner | 3,796 | nonblocking, default | 4,377 |
| and in place | 3,644 | recursive doubling | 12,978 |
| and without cross-memory attach | 3,082 | blocking, in place | 3,819 |

Untuned, Open MPI would have looked nearly twice as slow as it is. The search is greedy and takes one run for a verdict, so on a busy
machine it can settle on the wrong setting: the two default Open MPI runs of this search met a burst of other work and read 21 and 24 ms.

- Open MPI's `han` corrupted the heap on the player's own bookkeeping, whose lengths are not whole segments. That is now padded, so `han` takes part.
- Over TCP, four MPICH runs of fifteen had not ended after 25 s. Its known hang in `MPI_Finalize` is the suspect, so a rank now leaves by itself 5 s after its results are out.
- MPICH does not yield. With 32 ranks on one core it did not finish 30 steps of 8 bytes in 8 s.
- Gloo's allreduces always block, so overlapped order only keeps its halo in flight.

## Shaped links
Bursts are real UDP traffic through the same token bucket and queue as the job's, rather than a change of the link's rate, because pacing
steers by queue delay and competing traffic makes queues of its own. Changing the rate was not built. Queues default to 8 MiB: the
modelled fabric is lossless, and with drops the comparison would be of TCP's timeouts.

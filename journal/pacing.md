# Pacing: a short backlog always, and grants only in other people's traffic

**Decision, partly overturned.** A node keeps its backlog short, and that stands. [Gaps](grants-or-gaps.md) have replaced the grants, and pacing no longer
stands aside in tunnels ([dropping queues](dropping-queues.md)).

Modelled figures are for 8,192 ranks on `machines/karsvik.toml`, with rows of 32 and 32 KiB pieces unless said otherwise, over 6 to 12
steps. They move by about 10 us with the seed, and the victim's p99 by a quarter. Real ones are for 8 nodes of 2 ranks in namespaces with
1 Gb/s links, on an otherwise idle 32-core virtual machine (AMD EPYC, AVX-512): single runs of 16 to 40 steps unless several are shown.

## The problem

The engine gave every message to the network at once, so urgency did nothing: a result that a whole row waited for left behind 4 MiB of
contributions. And in the model one receiver in a burst filled its switch port, which paused its row: over 100 us of each step.

## What was built

1. **The sender's backlog** (`backlog_limit`). Payloads wait in the outbox while the link holds more than a round trip's worth, 64 KiB at
   least. The limit grows if the link runs dry. Over TCP the backlog is read from the kernel, since a socket accepts megabytes at once.
2. **A gauge that costs no message** (`queue_gauge`). Every head carries a 32-byte stamp, which gives queue delay, round trip and rate.
3. **Grants** (`grantor`), only while other traffic delays payloads. Leases and grants expire, so nothing can leak.

## The options

| modelled, mean step in us | `one-late` | `karsvik` | messages a node |
|---|---|---|---|
| no pacing | 1,488 | 1,579 | 328 |
| the backlog limit alone | 1,461 | 1,571 | 328 |
| and a grant for every payload, window of 256 KiB (`--pacing 256K`) | | 1,639 | 907 |
| and grants in any queue above a round trip and four payloads (48d7f52, "pace payloads by the link's backlog...") | 1,463 | 1,565 | 336 |
| the same, two payloads | 1,465 | 1,535 | 339 |

| real, exposed ms | `calm` | `one-late` | `karsvik` | its victim's p99 |
|---|---|---|---|---|
| no pacing | 64.7 | 42.3 \* | 53.2 | 26.2 |
| the backlog limit alone | 67.2 | 38.6 \* | 49.0 | 14.9 |
| and a grant for every payload, 256 KiB / 1 MiB | | | 65.7 / 66.4 \* | 7.3 / 12.8 \* |
| and grants in any queue | 79.0 \* | 38.5 \* | 51.9 \* | 13.8 \* |
| and grants in a foreign or a very long queue (5844b5c, "ask for grants only in a foreign or a long queue...") | 72.6 | 37.0 | 49.9 | 8.5 |

\* Before the lab's token bucket was corrected, when fully loaded links gave about 0.9 of their rate.

**The backlog limit is most of the gain, and grants are dear.** A grant for every payload triples the messages. On a real link it is slow
at any window, because ask and grant each wait in a first-in, first-out queue. In a queue of the node's own payloads, asking cost 5 to
17 ms of a calm step and could gain nothing, as the link was already working for them. So that trigger was removed (aaf2c2a, "batch asks
and grants..."): only the part of a wait that the node's own arrivals do not explain counts. Batching asks cut the engine's share of the
critical path from 84 to 49 us with 16 KiB pieces (modelled).

## Wrong guesses

- *Learn the turnaround from grants.* Grants exist only when things are bad, so it came out twice too long and hid the next burst.
- *The constants matter.* Lease, expiry, aim, first window and trigger each moved the step by less than the seed does. A trace showed
  why: the link's rate was taken as 15 GB/s instead of 25, from a phase limited by summing, so a burst looked like our own traffic for
  50 us. A longer memory (bbb34df) cut queueing on the critical path from 82 to 40 us, but the step by only 5: the next bottleneck is the
  slowed node's own uplink.
- *Leases can end when nobody waits.* On a full link somebody always does. They now end when the other traffic has long been gone.
- *A late payload means a queue.* Not if the engine was busy. With links too fast for the cores (40 Gb/s), 60% of payloads were being
  granted, at a cost of 0 to 26%. Time since the engine last caught up is now left out.

## Against the targets

The last section has later real figures.

**`karsvik`, modelled: missed by about 10 us.** With the library choosing its plan, two new seeds of 30 steps gave means of 1,511 and 1,507
(target 1,500) and p99 of 1,560 and 1,548 (target 1,700: met). That is `one-late` (1,399) plus 110, and the bursts raise the floor by 119,
so pacing has little left to give. The fixed grid, paced, with plain sums and no agreement, takes 1,481 and **is ahead of us here**: its
ranks need not wait for the slowest receiver. Not tried: moving a node's fan-out to others while its link is in a burst.

**The victim, modelled: a third only for long bursts.** Step / victim's p99, in us, with no setting changed:

| | off | `auto` | 256K | 128K | 32K |
|---|---|---|---|---|---|
| 200 Gb/s, bursts of 200 us | 1,574 / 250 | 1,540 / 117 | 1,637 / 104 | 1,687 / 86 | 2,639 / 61 |
| bursts of 1,000 us | 1,760 / 352 | 1,696 / 90 | 1,786 / 86 | | |
| bursts of 50 us | 1,491 / 80 | 1,479 / 86 | 1,585 / 70 | | |
| 100 Gb/s | 1,960 / 295 | 1,868 / 254 | 2,020 / 125 | | |
| 400 Gb/s | 1,399 / 80 | 1,397 / 68 | | | |

`auto` has the shortest step in every row, so no static window is better on both. But the victim's p99 is 70 to 80 us with no bursts at
all, and a port fills in 35 us, about as soon as a receiver can notice and tell 31 senders. These rows are from dfe3809; spot checks of
later commits gave 106 to 156 for the first row's victim.

Much of that floor turned out to be the agreement's doing ([small-values](small-values.md)). Mending it took the first row's victim to 76, but
the unpaced one fell too, to 164, so the ratio stayed. [earlier figures](earlier-figures.md) has the later figures. Asking for grants at a half
or a quarter of the queue, or with half the aim and first window, did not help: 125 became 135, 147 and 127.

**Real: ahead of everything with a late rank, but short of 1.5 times the MPIs, and slower with nobody late.** Commit 92b74cd,
`benchmarks/compare.py links --steps 24`, every rival tuned, three alternated runs, exposed ms. One vector takes 33.6 on the wire.

| | one rank late by 2.4 wire times | nobody late |
|---|---|---|
| Latecomer, no setting | 39.1 / 38.4 / 38.5 | 63.6 / 69.6 / 71.9 |
| the best fixed schedule (halving; grid) | 54.6 / 53.1 / 56.4 | 60.3 / 60.5 / 60.4 |
| Open MPI, nonblocking ring | 53.3 / 53.7 / 53.6 | 63.9 / 64.5 / 64.0 |
| MPICH, nonblocking ring | 54.3 / 54.2 / 54.1 | 62.7 / 62.7 / 62.7 |

That is 1.42 times the fixed schedule (target 1.25: met), 1.39 times the best MPI (target 1.5: **missed**), and 11% slower than MPICH with
nobody late (**missed**). Runs this short include the selector's search: after 40 steps of warm-up, 5844b5c took 35.9 and 64.9.

**The victim, real: a quarter off, where the target was two thirds.** Stretched bursts, 92b74cd, exposed / victim's p99 in ms:

| | off | `auto` | 256K | 1M |
|---|---|---|---|---|
| 1 Gb/s | 52.4 / 23.7, 52.7 / 24.7, 53.1 / 25.4 | 53.1 / 18.8, 53.1 / 17.9, 53.1 / 18.4 | 61.4 / 9.5 | 63.1 / 13.6 |
| 4 Gb/s | 13.2 / 9.2, 13.2 / 9.2 | 12.4 / 8.9, 11.7 / 8.3 | 17.1 / 6.0 | |

5844b5c had 8.5 at 1 Gb/s in its one run, so asking in long queues of our own probably did protect the victim, at the price of the calm
step. At 40 Gb/s `auto` no longer costs anything: 9.0 and 8.5 ms for `calm`, against 9.8 and 9.6 unpaced.

**Where it costs.** On 32 real two-core machines on a tunnel (2267967, which still asked in long queues of its own), three alternated runs
gave 47.7, 60.3 and 108.6 ms exposed for `calm` against 46.1, 46.3 and 47.2 unpaced, and 25.5 to 28.4 for `one-late` against 21.3 to 26.3.
On an overloaded machine 92b74cd took 80 to 89 ms for `calm` against 65 to 73 unpaced, and about the same with grants disabled. So
the backlog limit itself loses there, probably because an engine that has lost its core leaves the link idle. `LATECOMER_PACING=off` is
the remedy for now. The limit should learn from the engine's longest absences, and not only from finding the link dry.

## Real again, after [packing](slow-networks.md)

`benchmarks/compare.py links --also BASELINE`, commit d3a6cce, 40 steps, three alternated runs, exposed ms. Every rival was tuned for each case.

| | nobody late | one rank late | `karsvik` |
|---|---|---|---|
| Latecomer | 58.1 / 58.2 / 58.1 | 35.9 / 35.6 / 35.6 | 50.6 / 46.3 / 49.1 |
| the same after 50 steps of warm-up | 58.2 / 58.1 / 58.1 | 35.4 / 35.5 / 35.4 | 48.8 / 45.9 / 47.4 |
| the baseline commit | 70.0 / 70.1 / 70.3 | 54.2 / 54.8 / 53.9 | 62.7 / 63.3 / 63.3 |
| the best fixed schedule | 54.0 / 54.1 / 53.9 (grid) | 41.7 / 41.7 / 41.9 (halving, unpaced) | 48.6 / 48.8 / 48.1 (and 128 KiB) |
| Open MPI, nonblocking | 65.5 / 66.0 / 65.4 | 54.2 / 54.4 / 54.0 (ring) | |
| MPICH, nonblocking ring | 62.8 / 62.8 / 62.8 | 55.2 / 54.6 / 54.7 | |
| Gloo, ring | 75.6 / 75.7 / 77.0 | 69.6 / 68.7 / 69.6 | |

The MPIs are within 3% of where they were, so the two tables compare. The calm fixed grid, which the wire limits, went from 60.4 to 54.0: that is the 11% of
bytes that packing saves, though we did not run this commit without it. We now lead the better MPI by 1.52 with a late rank (met) and by 1.08 without (met).
**But the fixed schedule gained more than we did**, from 54.6 to 41.7 with a late rank, which packing alone cannot explain and we have not traced. So the lead
over it fell from 1.42 to 1.17 (**missed**), and there is none in bursts. With nobody late we are 8% behind it (**missed**).

The victim (`--cases victim`: bursts of 1.2 wire times, a small sum every millisecond), as exposed ms / its p99 in ms; ranges of five runs, and of three at 4 Gb/s:

| | off | `auto` | 256K | 1M |
|---|---|---|---|---|
| 1 Gb/s | 47.0 - 50.3 / 21.2 - 22.9 | 49.1 - 50.6 / 9.8 - 10.8 | 57.2 - 61.5 / 8.8 - 9.3 | 60.3 - 62.9 / 12.3 - 14.0 |
| 4 Gb/s | 13.0 - 13.3 / 10.8 - 11.8 | 12.6 / 10.6 - 11.2 | 16.2 - 16.5 / 7.7 - 8.2 | 15.3 / 9.5 - 9.6 |

At 1 Gb/s `auto` more than halves the p99 for about 3% of the exposed time, and comes within a tenth of the best fixed window, which costs 23%. A third is still **missed**, and
at 4 Gb/s the victim gains nothing to speak of.

One node was as before, in five runs without the peers: with private and with library buffers, 3,403 and 1,513 us for 4 MiB, 1,908 and 283 with a late rank, and 4.6 for 8 bytes.
The 1,513 is a tenth above the two [earlier machines'](within-a-node.md).

## Where the victim's time goes

We had tuned the grants for long without asking this. A throwaway trace followed the victim's slowest calls back, hop by hop. Modelled, `karsvik`, us of
a call near the 99th percentile:

| | in switches | wire and cores | waiting for the last caller | all |
|---|--:|--:|--:|--:|
| unpaced, 8,192 ranks, the old model of a node | 124 | 20 | 63 | 206 |
| `auto` | 20 | 23 | 29 | 72 |
| `auto`, 2,048 ranks, with the runtime's own engine in the model | 4 | 14 | 72 | 91 |

The last row was the surprise. The queues were short, but some node had begun its call 50 to 110 us after it was due. **The engine read and answered for as
long as both found something to do,** and with pacing there is always one more payload to release. Meanwhile it looked at no communicator's ranks. So
pacing itself starved the victim, for up to a vector's time. That is also the size of the real victim's p99 at 4 Gb/s, which no window had cured.

Now a turn reads once. Modelled, as exposed us / the victim's p99:

| | before | after | after, unpaced |
|---|--:|--:|--:|
| `karsvik`, 2,048 ranks, bursts four times as frequent, two seeds | 342 / 106, 368 / 84 | 345 / 59, 364 / 57 | 388 / 129, 386 / 152 |
| 8 nodes on 10 Gb/s TCP, pieces of 8 KiB | 11,175 / 4,063 | 11,773 / 885 | |

The second step is longer because more of the victim's calls get through. Without a victim, seven modelled cases moved by 0 to 3% of the exposed time.

**The backlog limit ran away.** It grows by half whenever the link has run dry, and a driver that shares its core is often away. On a quiet 32-core virtual
machine (8 nodes of 2 ranks, `karsvik` stretched, shared buffers, agreed, three runs, before the change above) it stood at 130 to 160 KiB at 1 Gb/s, but
at 2.4 to 3.4 MiB at 4 Gb/s: no pacing at all. Real exposed ms / the victim's p99:

| | off | `auto` | limit held at 64 KiB | at 32 KiB | grants at a quarter of the queue |
|---|---|---|---|---|---|
| 1 Gb/s | 51.8 - 52.3 / 20.2 - 23.0 | 52.8 - 54.0 / 9.2 - 9.8 | 52.8 - 54.0 / 9.8 - 11.0 | 52.6 - 54.6 / 9.0 - 9.2 | 53.6 - 54.1 / 10.2 - 10.3 |
| 4 Gb/s | 13.6 - 14.4 / 11.6 - 12.8 | 12.4 - 14.3 / 10.0 - 13.2 | 11.1 - 11.5 / 7.9 - 8.5 | 11.1 - 11.5 / 7.2 - 8.5 | 13.3 - 14.3 / 11.1 - 11.9 |

A short backlog shortened the step too, by a sixth, since urgent payloads can overtake only in the outbox. So the limit now has a ceiling of 250 us of the link.
At first it applied everywhere, which was wrong. With one core a node, on a busy machine, a late rank's compute keeps the engine away for milliseconds at a time, and
the link then idles: 3 nodes at 2 Gb/s, `one-late`, local completion, private buffers, left 40.7 and 42.5 ms exposed with the ceiling, 34.1 and 35.7 without, and 33.7 and
31.2 unpaced. So it now applies only where the engine has a core to itself. On shared cores pacing still costs up to 14% there, mostly in needless grants.
At 1 Gb/s the victim's p99 is 3 ms with no vector at all, from waiting for a core, and 5.5 with the vector but no bursts.

**Earlier grants do not help,** again. In the model a burst fills a port in 35 us, and noticing it and telling a row takes about 30. Halving the trigger moved
two seeds from 78 and 115 to 78 and 96, which is within their scatter, and cost `bursts` 5 us.

**A third is still missed,** but the step is shorter as well. Modelled, 8,192 ranks, 16 KiB and rows of 16, 12 steps, mean step / the victim's p99 in us:

| `karsvik` | off | `auto` | ratio |
|---|--:|--:|--:|
| three new seeds | 1,473 / 164, 1,469 / 147, 1,472 / 131 | 1,456 / 68, 1,444 / 63, 1,455 / 65 | 0.41, 0.43, 0.50 |
| bursts of 1,000 us | 1,801 / 369 | 1,671 / 88 | 0.24 |
| bursts of 50 us | 1,368 / 80 | 1,375 / 66 | 0.83 |

A third would be 44 to 55 us. The victim takes 48 with no bursts at all (20 on an idle network, and 3 in the queue of each fully loaded port on its way), and
its commit must cross the port of every node in a burst. What would do it is a traffic class of its own in the switches, which the modelled machine lacks.

Real, with both changes, on the quiet machine as above, three runs. A stream of bare datagrams between the nodes shows the network's own share.

| | exposed ms | the victim's p99 | ratio | the datagrams' p99, one way |
|---|---|---|--:|---|
| 4 Gb/s, off | 12.9, 12.4, 12.5 | 11.7, 9.2, 9.8 | | 4.2 to 4.5 |
| `auto` without the ceiling | 12.1, 11.3, 11.4 | 9.6, 10.0, 8.2 | 0.91 | 3.2 to 3.8 |
| `auto` | 11.7, 11.2, 11.0 | 5.4, 4.3, 4.7 | 0.47 | 0.5 to 0.7 |
| 1 Gb/s, off | 47.4, 45.8, 47.3 | 21.1, 20.6, 21.3 | | 12.5 to 14.0 |
| `auto` | 43.4, 43.9, 42.8 | 10.1, 9.3, 9.3 | 0.46 | 5.3 to 7.0 |

At 4 Gb/s other traffic now waits a seventh as long as unpaced, and the rest of the victim's time is spent inside the nodes. With its threads at a higher
priority it took 5.2, 3.3 and 3.7. The ceiling shortened a calm step there from 18.4 to 16.5 ms exposed. It lengthened `one-late` with local completion at
2 Gb/s from 19.3 to 20.1 (unpaced: 21.7). The fixed grid that leaves early must be run unpaced: paced, it left 37.7 there against 26.1.

## Tunnels

On 32 real two-core machines, with nobody late and private buffers, the library left 50.8, 48.1 and 54.8 ms exposed with `auto`, and 46.3, 46.7 and 44.7 unpaced.
Forced to 128 KiB and rows of 8 it left 57.9, 48.6 and 49.6 against 45.6, 47.9 and 46.8. Paths there differ fivefold in rate and single paths stall. We could not
tell whether that passes for foreign traffic or for a backlog: a tunnel of our own making had neither ([online-selection](online-selection.md)).

Either way there is no link whose queue pacing could shorten. So a node whose idle round trip is over 200 us neither limits its backlog nor gives leases. It
uses the least round trip that it has seen, since the current one creeps up under lasting congestion, just when pacing is needed. The price is that a real wire
with so long a round trip gets no pacing, unless the user sets a window. The margin is not wide: on shaped links of 1 Gb/s the current round trip
averaged 140 to 220 us.

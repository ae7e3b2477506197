# A network that is made of processor time

**Decision.** Where the cores carry the packets, we send fewer and larger messages, and waiting ranks spin only briefly. Following arrivals gains little there.

## The problem

On 32 one-core virtual machines, joined by a user-space tunnel, the library lost to our own fixed grid:
102 to 107 ms exposed against 88 to 92 with nobody late, and 48 to 50 against 33 to 35 with a rank 96 ms late
(pieces of 128 KiB, no pacing). Left to choose its own plan it took 110 to 156.

`perf` showed no wire at all. The tunnel's daemon took 30% of the core, the kernel's side of it 12% and our
threads 25%. The "steal" time was a quota: a busy machine freezes for 25 to 40 ms in every 100
([validation](validation.md)). So sending and receiving share one budget, and a small message costs about
70 us at each end.

All figures below are the median step's exposed ms, in runs of 25 or 30 steps that alternated.

## What was tried

| change | before | after | |
|---|---|---|---|
| Pass the commit on before waking the ranks | the commit took 8 to 12 ms to reach everyone | under 2 ms | kept |
| No announcements, so no stand-ins; nobody late | 116, 102, 101 | 107, 90, 94 | kept, for slow links |
| the same, one late | 45, 44, 46 | 47, 46, 44 | |
| Pack doubles into seven bytes; nobody late | 91, 95, 94 | 92, 96, 94 | kept, see below |
| Read after every 256 KiB written; nobody late | 99, 100 | 110, 113 | dropped |
| the same, one late | 45, 50 | 51, 54 | |
| Sum and delegate the late node's own piece first | 45, 45, 43 | 48, 44, 48 | dropped |
| Never spin; nobody late | 92, 91, 93 | 88, 92, 91 | dropped: within the noise |
| the same, one late | 48, 45, 44 | 43, 43, 44 | |
| One level in the commit's tree | 92, 96, 94 | 91, 95, 89 | dropped: within the noise |
| No delegates, one late | 47, 46, 44 | 45, 46, 47 | they neither help nor harm here |

- **The commit.** A leader woke its rank, which took the only core for its next step while the followers'
  commits sat in the outbox: 5 ms at each level. The step gained less than the trace promised (2 to 4 ms).
- **Stand-ins** spare a late node the summing of a vector, 1 ms here, and cost every node 62 small messages
  in every step. A node now leaves them out if its link is slow. That needs no agreement, since a
  contribution shows presence as well as an announcement does.
- **An early handover** came with these changes: a stand-in passes its sum on as soon as it lacks only the owner. In traces the sum then waited for the late
  node instead of coming 4 to 25 ms after it. We did not time it alone.
- **Packing** sends 11% fewer bytes in 25% fewer packets, and costs 2.2 ms of the core in a step. We expected
  10% and could not measure any gain on the tunnel. It stays for links where the wire is the limit
  ([pacing](pacing.md) has those figures). The fixed schedules get it too. It has since become much faster ([packing](packing.md)).
- **Reading while writing** was our first guess, from a trace in which the late node read nothing for 20 ms.
  It was wrong: everybody waits for what that node sends, and nobody for what it reads.
- **The search for a plan** ended on 32 KiB and rows of 16 in one calm run of 60 steps, 20% off. We could find no
  formula: round trip, bandwidth and their product relate to each other here much as on the modelled fabric,
  where the best piece is eight times smaller. So a round trip over 250 us only moves the start of the search to 128 KiB.

## Why a late rank gains nothing here

After the last arrival every node still has to receive one vector, and so on average to send one. On a full-duplex
wire the late node's second vector is the limit, and delegates remove it. Here a send is cheap (10 ms alone)
and the limit is that round of all nodes, 30 to 40 ms, in either schedule.

What is left is the price of the promises. A fixed schedule lets the next step's late rank start when *its* node has the
result, typically after 28 ms. With a commit it starts when the *slowest* node has it, and among 32 machines one is
always frozen.

An earlier comparison on 32 two-core machines (commit 2267967, [raw](../benchmarks/results/32-machines.jsonl)) had the same order: 60 and 28 ms for the library,
41 and 16 for the grid, 125 and 85 for the better peer.

## Spinning takes the tunnel's core

Real, 32 two-core virtual machines with two ranks each, private buffers, agreed, 128 KiB pieces in rows of 8; exposed ms of four alternated runs.

| | nobody late | one late |
|---|---|---|
| waiting ranks spin for 3 ms | 45.0, 46.8, 47.5, 48.4 | 30.7, 30.8, 28.8, 30.9 |
| **for 50 us** (kept) | 41.8, 37.8, 43.3, 44.1 | 31.9, 27.8, 26.2, 42.9 |
| receive buffers of 2 MiB from the start (dropped) | 45.1, 45.0, 51.5, 47.8 | 30.3, 28.7, 26.6, 33.2 |

On one-core machines the same change had been within the noise (above). The rule is now that a rank spins briefly if the round trip is long and no core is
left over. The fixed schedules follow it too.

The buffers were a wrong guess. The machines' counters showed closed windows, and with pieces of 56 KiB about one step in seven took 200 ms longer. A trace
showed one direction of one path stopping for 146 ms while the other flowed. The counters turned out to include the tunnel's own connections, which use BBR. Its
pauses to measure last 200 ms and would fit, but we did not verify that, and cannot change it.

## A level costs more than a long row

The same machines, with local completion and fixed-work compute; exposed ms of four alternated runs.

| | nobody late | one late |
|---|---|---|
| own choice, starting from rows of 16; owners announce themselves unless the link seems slow | 39.1, 48.1, 47.4, 44.3 | 25.9, 26.5, 27.9, 27.4 |
| no announcements | 36.5, 38.6, 44.7, 42.4 | 24.8, 26.1, 26.2, 25.3 |
| and 128 KiB pieces in rows of 16, forced | 38.2, 39.2, 42.7, 37.3 | 27.5, 27.0, 27.2, 27.6 |
| **in one row of 32** (now the start) | 40.1, 38.0, 39.7, 40.3 | 23.0, 22.9, 22.9, 22.9 |
| and no delegates | 38.7, 39.1, 38.0, 38.5 | 46.7, 24.1, 22.8, 23.3 |
| the fixed grid with exact sums and the commit | 38.7, 37.8, 37.9, 37.1 | 22.3, 23.0, 22.4, 25.6 |
| the fixed grid | 34.9, 34.6, 34.9, 33.9 | 21.9, 21.2, 21.4, 23.0 |

These machines are fast enough that only some nodes took their link for slow, so announcements are now left out in any tunnel. A search that starts in a tunnel takes rows
of 32 if that saves a level; we measured that on 32 machines only.

**Following arrivals earns nothing here when the late rank changes in every step:** the library equals the fixed grid with exact sums and the commit. The 11% between that and the
plain grid when nobody is late is about what the bytes say. A sum of two ranks takes 8.7 bytes an element, and a plain one is packed into 7.1.

## Shorter vectors in a tunnel

A size sweep on 32 two-core virtual machines took 4 ms at 4 KiB and 12 at 32 KiB. The search started those sizes on four small pieces in rows of 8, which is four hops where two would do.
Real, 64 ranks, private buffers, blocking, agreed; median ms of 50 calls, two alternated runs:

| | 16 KiB | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| own choice, as it was | 10.3, 10.5 | 10.4, 12.4 | 10.6, 12.0 | 16.5, 18.6 |
| 4 KiB pieces, rows of 32 | 9.1, 11.5 | 13.4, 14.6 | 13.8, 14.9 | 19.3, 20.6 |
| 32 KiB, rows of 8 | 8.8, 9.4 | 8.3, 8.4 | 10.4, 10.9 | 16.0, 16.8 |
| **32 KiB, rows of 32** (now the start) | 5.7, 6.4 | 7.5, 8.1 | 8.8, 12.7 | 13.1, 16.5 |
| 56 KiB, rows of 32 | 7.2, 7.4 | 7.5, 8.3 | 10.5, 12.1 | 14.6, 14.7 |

In a tunnel no piece now starts below 32 KiB, and rows of 32 are taken at any size if they save a level.

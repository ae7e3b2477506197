# What our own code costs

**Decision.** The model charges our engine and transport on top of the frozen 0.25 us, from a table that `benchmarks/rig/engine_costs.py` measures.
It times every turn of one node in a running job of 64, and fits a cost to each thing that the engine counts. The simulator keeps the same counts.
@HEADLINE@

## The problem

`karsvik.toml` charges 0.25 us at each end of a message. Microbenchmarks had put our own code at 2 us more, which made the headline of 1,451 us a
figure for software that we did not have. A cost for each message was not enough either: turns, tasks and the opening of an operation cost time too,
and an optimiser could have moved work into whatever was not charged.

## How to have 1,024 nodes' worth of peers

| Option | Why not |
|---|---|
| Microbenchmarks of the codec and the engine | Warm caches, and no lines taken by the ranks that fold. They gave 0.5 and 1.3 us where the running engine took more. |
| One real node, and a script of its peers' messages from the simulator | It needs the protocol's causality written a second time, and no result could be checked. |
| One real node among 1,023 simulated ones | Seconds for each step, and each peer still needs the real transport. |
| 1,024 real processes | 40 GB, and minutes. |
| **64 real nodes, of which one has cores of its own** | Chosen. A node sends as many messages among 64 as among 1,024. |

Among 1,024 nodes the library chooses rows of 4, and the median node then has 11 peers for pieces and 15 in all. The measured node has 9 for pieces,
but is also a witness, and its halo goes to many nodes of one rank. As a check we gave it 32 peers for pieces, and then 255 peers in all: see the last table.

The seam is libfabric's own API. A stand-in for `libfabric.so.1` is preloaded, so the library has no interface for tests, and one harness measured both
the transport that pulled and the one that pushes. The library gained only the counters and two weak symbols around a turn.

Slow peers would make the library pack, sleep and reroute as on a slow network. So its clock runs at a hundredth of real speed, while turns are timed in real time.

## Timing the parts, or fitting them

A timer around each part would cost as much as some parts do, and would go wrong whenever code moved. So only the turn is timed, and least squares
shares its time among the counts. The fit keeps the total, so work cannot vanish by moving. It cannot separate events that always come together:
a local piece often gets 0, and its sending pays for both.

## What went wrong

- **Messages came one at a time, 130 us apart.** Each found cold caches. Gathering completions for 20 us of the slow clock, and handing them over back to back,
  took the cost from 1.7 to 1.5 us an end. Gathering for 60 us gave the same.
- **The stand-in itself spoilt the caches,** with page faults and by reading its peers' calendars, at 2 to 4 us a post. It now does neither on the measured node.
- **The measured node was taken for a slow one,** and its neighbours took over its sums. That mechanism is now switched off in these runs.
- **The transport's own packets were paid twice,** once in the fit's remainder and once as the model played them. Both now count them as control messages.
- **A busy machine starves the peers.** The ranks then go to sleep, a commit takes 90 us to wake them, and all costs read a quarter too high. The command warns of that.
- **We expected the processor to matter little.** It is a factor of two. On the EPYC, a node's eight virtual cores lie on several dies, and most of the engine's
  time is spent on lines that another core has written.

## Results

@RESULTS@

## What is still not charged

- Turns that lose their core for 50 us or more: under 0.2% of them. Shorter interruptions stay in, and are 5% of the total.
- The ranks' own calls into the library, beyond one handoff each.
- The engine on a machine whose cores copy into sockets. Those models were checked without it, and a send costs 4 to 14 us there.
- `scripts/three_failures.py` charges nothing, since it is about schedules. With the first table, one of its tested claims failed at 256 ranks.

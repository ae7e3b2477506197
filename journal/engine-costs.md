# What our own code costs

**Decision.** The model charges our engine and transport on top of the frozen 0.25 us, from a table that `benchmarks/rig/engine_costs.py` measures.
It times every turn of one node in a running job of 256, and fits a cost to each thing that the engine counts. The simulator keeps the same counts.
An end of a message costs 1.65 us all told, where 4f2490f cost 3.26 on the same Xeon. The `karsvik` step is then **1,804 us, and misses the goal of 1,500.**
The table dates from before [stripes](stripes.md), and has only been [compared](#after-stripes) with the code since.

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
| **256 real nodes, of which one has cores of its own** | Chosen. A node sends as many messages among 256 as among 1,024. |

Among 1,024 nodes the library chooses rows of 4, and the median node then has 11 peers for pieces and 15 in all. For most of the work we measured on 64 nodes,
which give 9 for pieces. On 256, which give 12, the cost is a fifth higher: 1.65 us against 1.37. About a third of that is the harness's, since 64 nodes
on a quarter of the peers' cores read 1.45. We kept the less kind figure, though it adds 100 us to the step. The measured node is also a witness, and its halo goes to many small nodes.

The seam is libfabric's own API. A stand-in for `libfabric.so.1` is preloaded, so the library has no interface for tests, and one harness measured both
the transport that pulled and the one that pushes. The library gained only the counters and two weak symbols around a turn.

Slow peers would make the library pack, sleep and reroute as on a slow network. So its clock runs 200 times too slowly, while turns are timed in real time.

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

Microseconds for each end of a message, with all turns, tasks and operations spread over them. Medians, with the range. The tables are in `machines/costs`.

| | Processor | Nodes, pieces | Runs | us |
|---|---|---|--:|--:|
| 4f2490f, with the counters | Xeon at 2.8 GHz (family 6, model 106), virtual | 256, 64 KiB | 3 | 3.26 (3.22 to 3.37) |
| **b09f205** | the same | 256, 64 KiB | 3 | **1.65** (1.58 to 1.65) |
| its `grid` | the same | 256, 64 KiB | 3 | 1.70 (1.58 to 1.80) |
| its `grid-agreed` | the same | 256, 64 KiB | 3 | 1.62 (1.61 to 1.66) |
| 4f2490f | the same | 64, 64 KiB | 3 | 2.95 (2.83 to 2.97) |
| b09f205 | the same | 64, 64 KiB | 5 | 1.37 (1.34 to 1.39) |
| 4f2490f | EPYC (family 25, model 1), virtual | 64, 32 KiB | 3 | 8.33 (5.99 to 8.51), before completions were gathered |
| e21d14e | the same | 64, 44 KiB | 5 | 2.70 (2.60 to 2.90) |
| e21d14e | the same | 256, 44 KiB | 2 | 3.43 and 3.62 |

The Xeon's table is the default because the first costs were measured there, and because its runs agree with each other. Timed at full speed on [the rig](rig.md),
with only two peers, the EPYC's engine cost about 3.0 us where slow motion had said 2.8. With huge pages for the heap, the Xeon's cost a fifth less (1.17 against 1.47 us).
The table is without them.

The modelled `karsvik` step in us: 8,192 ranks, library buffers, agreed, the library's own plan at 98bdb69, 12 steps of seed 701.

| Charged | Step |
|---|--:|
| Nothing of ours | 1,519 |
| The Xeon, on 64 nodes | 1,694 |
| **The Xeon, on 256 nodes** | **1,798** (1,823 and 1,791 with seeds 702 and 703) |
| The same, `grid` at the best of four plans (64 KiB, rows of 8) | 1,639 (1,644 and 1,638) |
| The same, `grid-agreed` with that plan, six steps | 1,839 |
| The EPYC, on 64 nodes | 2,151 |
| 4f2490f's costs, on today's wire and plan | 2,739 |

So with our costs counted, the plain fixed grid is 160 us ahead. Of the library's 697 exposed microseconds, 303 wait for links, 100 for the engine's payloads, and 242 for
messages without a payload, which cost 1.5 us at each end. The plain grid has almost none of those, and `grid-agreed` has 147 us. In one step that we traced, 109 us were on the late node, before its first piece left. The first figure of the round, with pulls, 3.6 us an end and pieces of 128 KiB, was 2,280.

## What is still not charged

- Turns that lose their core for 50 us or more: under 0.2% of them. Shorter interruptions stay in, and are 5% of the total.
- The ranks' own calls into the library, beyond one handoff each.
- The engine on a machine whose cores copy into sockets. Those models were checked without it, and a send costs 4 to 14 us there.
- `scripts/three_failures.py` charges nothing, since it is about schedules. With the first table, one of its tested claims failed at 256 ranks.

## After stripes

**The table could not be measured again on its Xeon.** With nothing else of ours running there, b87bcef read 3.2 us among 256 nodes, where nearly the same engine had read 1.65,
and later runs ranged up to 9.6. We suspect the host's other tenants, but could not see them. So the table depends on the hour by a factor of two or more, and ours is from a good one.

Instead, b87bcef and 8b21fb6f took turns on a quiet virtual EPYC, among 64 nodes. Medians of 12 runs each, in us:

| | b87bcef | One engine | Three engines |
|---|--:|--:|--:|
| Pieces, and nodes in a row | 64 KiB, 4 | 64 KiB, 4 | 32 KiB, 8 |
| **Each end, all told** | **3.00** | **3.15** | **2.86** |
| Its range | 2.42 to 3.53 | 2.81 to 3.98 | 2.52 to 3.29 |
| A turn | 0.92 | 0.97 | 1.28 |
| Sending, receiving a control message | 2.22, 2.48 | 2.35, 2.45 | 2.52, 3.05 |
| A contribution | 2.42, 2.04 | 2.51, 2.09 | 2.53, 1.48 |
| A local piece | 0.89 | 0.70 | 0.00 |
| A result | 1.19, 1.10 | 1.31, 1.20 | 1.19, 0.59 |
| A halo message | 1.91, 1.80 | 2.83, 2.27 | 2.71, 3.03 |
| Posting, collecting a task | 1.24, 2.18 | 1.77, 2.19 | 1.36, 1.77 |
| An entry, a commit | 10.6, 6.5 | 6.1, 7.1 | 7.6, 7.6 |

The totals differ by less than their ranges. But the main engine's work has become dearer than the table says, and it lies on the critical path: some 25 control messages
follow the last result, and a fifth more for those would be about 10 us a step. Each halo message here has one block, so it pays for bundling and gains nothing by it.
Only the library's own schedule was compared.

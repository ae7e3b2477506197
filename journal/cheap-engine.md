# A cheap engine

*Since then, [several engines on a node](stripes.md) have been built after all.*

**Decision.** The engine stays one thread's work, and the path of a message was made shorter: nothing is allocated for it, it is moved once,
the clock is read once a turn, and what the next message needs is fetched meanwhile. A commit is passed on before it is acted on. Several endpoints
on a node were not built. The step takes 1,758 us, and misses 1,500: [the figures](#where-that-leaves-the-step) are at the end.

Costs are real, from `benchmarks/rig/engine_costs.py` on a virtual Xeon that was busy with other work, so only figures of one table compare.
Steps are modelled: `karsvik.toml`, 8,192 ranks, library buffers, agreed completion, one seed and 4 to 6 steps unless they say otherwise.
[Fewer messages](fewer-messages.md) is the other design that was built.

## What it had to cost

We first charged the old model one flat cost for each end of a message, the provider's included. Mean step in us, in rows of 8:

| us an end | 0.5 | 0.65 | 0.8 | 1.0 |
|---|--:|--:|--:|--:|
| `karsvik`, pieces of 32 KiB | 1,471 | 1,484 | 1,506 | 1,531 |
| `karsvik`, 64 KiB | 1,522 | 1,526 | 1,531 | 1,558 |
| `one-late`, 32 KiB | 1,383 | 1,406 | 1,446 | 1,526 |

We believed that we were at 1.15, so 0.6 looked near. That was the first wrong guess. The 0.9 us came from a profile of warm code. Measured in the
running library, with vectors passing through the caches, an end cost 2.7 us before the transport pushed and 1.9 after, without the provider. The
flat cost had also left out turns, tasks, and the 50 us that it takes to enter and commit three operations.

## Where the time goes

`perf` misled us twice. Nearly all turns are empty, so we kept only the samples from turns that did something. The clock then seemed to take
29%. But a turn that is interrupted lasts longer, and is therefore more likely to find a message: the sampler was choosing its own samples.
Subtracting the empty turns' profile left one with no function above 5%.

Fenced readings of the time stamp counter around 30 functions told more. Nanoseconds, for one contribution:

| sending | | receiving | |
|---|--:|---|--:|
| the piece's descriptor | 190 | finding the slot | 85 |
| into the outbox | 180 | its trailer, which the card has just written | 535 |
| out of it, and the head | 290 | decoding, the clock and the pacer | 360 |
| finding the registration | 340 | the schedule | 180 |
| granting a slot, and the trailer | 420 | | |

So it is cache and TLB misses, one after another, at about 200 ns each. The driver is a rank, and its own 4 MiB of input empty its caches in every step.

## What was changed

| | commit | |
|---|---|---|
| Flat containers | 5a5304c | Each message went through several maps, sets and deques, and was moved seven times. It is now decoded in place. |
| Descriptors are reused | e5c4910, 0e6935b | So is the record of a send. No `malloc` is left for a piece. |
| No divisions | cf8935c | Routing one contribution took about 60. Fixed-point ratios are exact here, and need no table that could be cold. |
| A task queue with one writer to a line | 77adea7 | The engine posts with plain stores and collects with one load. Tasks now also run in order. |
| One reading of the clock a turn | 0e6935b | There were five. Control messages, TCP, and the first arrival of each poll still read it, because the process may have been stopped. |
| Fetching ahead | 788d0f4 | The next descriptor, place in the outbox and task. 1.99 us an end became 1.63, in one pair of runs. |
| The commit goes on first | aa9dadc | A node spent 5 us or more on committing before it told its children, at each of five hops. The ranks are now also told before the node learns from the operation. |
| Trees for dearer sends | 0066e5d, 83c97f2 | A send hands over a quarter of the nodes: 25 us against 33 by LogP, at 0.9 us a send. Reports climb by 16 unless pieces are long, which saved 10 us. |

The transport's own misses are in [its page](pushing.md).

## What did not help, or was not built

- **Link-time optimisation,** with `-fno-plt`: 2.05 us an end against 1.99. The time is not in calls.
- **Routes prepared once.** After the divisions had gone, routing was 2% of the profile, and a table would have been one more cold miss.
- **Counts without atomics.** The simulator's threads share payloads, and the atomics are about 2%.
- **Putting the halo off** until the node's pieces have gone: 1,628 us against 1,629. The engine's total before the late arrival is what counts.
- **Several endpoints on a node.** At best, two would halve every cost, the provider's too. That gave 1,523 us against 1,630, and with no costs of our own at all the step takes 1,479.
  The design needs the
  schedule, the slots and the windows of one operation to be divided among processes, any of which may be the late one. And it takes a core from
  the folds, which on the late node already need all of the 400 us. We judged that it could not be made safe in the time, and it is the first thing to try next.

## Where that leaves the step

With the transport's part, an end now costs 1.65 us all told, where 4f2490f's cost 3.26 on the same processor ([the measurement](engine-costs.md)). That table is dearer than
the ones above, most of all for a message without a payload. With it, at b4c2f52, by the library's own plan and after 12 steps of warm-up:

| three new seeds | target | library | fixed grid, 64 KiB in rows of 8 |
|---|--:|--:|--:|
| `karsvik`, 16 steps | 1,500 | 1,755, 1,761, 1,758 | 1,662, 1,625, 1,645 |
| its worst step | 1,600 | 1,804, 1,830, 1,795 | |
| with local completion | 1,400 | 1,621, 1,608, 1,622 | |
| `one-late`, 8 steps | 1,400 | 1,687, 1,694, 1,686 | 1,637, 1,626, 1,640 |
| `calm`, one seed | 8% over the grid | 1,603 | 1,444 |
| with local completion | 4% over | 1,505 | |

Every target is missed, and the fixed grid, which neither sums exactly nor agrees, is ahead. The engine has 620 us of work in a step, on one core. About two thirds
of that are due before the late rank comes at 400, so the early ranks' sums are not ready for it. Messages without a payload then take about 150 us of the critical
path: a send to a peer that is used once a step costs 1.6 us, against 0.7 for a result. We would next put the engine's own structures on huge pages, which
saved a fifth in a trial of the transport's, and commit the halo and the scalar more cheaply.

**TCP is level.** Real, on a quiet AMD EPYC over loopback: 24 ranks on 6 emulated nodes, agreed completion, exposed us of three alternated runs.

| | 4f2490f | b09f205 |
|---|---|---|
| `calm`, library buffers | 5,465, 5,273, 5,038 | 5,302, 5,459, 5,264 |
| `calm`, private | 8,412, 7,734, 7,908 | 8,208, 8,666, 7,793 |
| `one-late`, library buffers | 2,827, 2,781, 2,677 | 2,451, 2,778, 2,405 |
| `one-late`, private | 4,923, 4,603, 4,222 | 4,818, 5,491, 4,876 |
| 512 KiB alone, on 12 nodes, private | 2,336, 1,904, 1,863 | 1,676, 1,511, 1,452 |

Only the last row is a clear gain, and private buffers may have lost 4 to 6%. The same comparison had earlier shown a loss of 30 to 70%, because the new [plan rule](plan-rule.md)
kept pieces at 32 KiB on a socket. 34e4cd5 cured that.

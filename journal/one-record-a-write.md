# Where does a message's time go, and what does one record for a write gain?

**Decision.** The library is optimised at link time. A frame and its write share one record, an envelope is sent from where it was queued, and each engine has its own flags of stored pieces.
**An end of a message is still far from the 1 us that we wanted.** The time is in cache misses on data, one after another, and only some of those have gone.

## Where the instructions are

Callgrind on the one engine of a node of three ranks, among 29 nodes, with pieces of 44 KiB. It counted only within turns, and the rank slept after each empty one. Inlined functions were told apart by `addr2line -i`.
Instructions for each end of a message, of any kind, without the provider. The two runs had slightly different traffic: 1,628 and 1,543 ends in four steps.

| | ce61a873 | with the five changes below |
|---|--:|--:|
| From a completion to the posted take, the release, or the agreement's answer | 1,353 | 1,220 |
| Collecting takes, folds and sums, with the schedule | 1,105 | 1,060 |
| From the pacer to the posted write | 1,070 | 823 |
| All, with the turn itself | 3,673 | 3,257 |
| of which the seals | 420 | 400 |
| Lines of code that are run | 1,879 | 1,793 |

[An earlier count](what-is-left-of-the-cost.md) of 2,900 was of another job, and does not compare.

## Where the time is

These machines have no counters. So `perf record -e cpu-clock -k CLOCK_MONOTONIC_RAW` sampled an engine every 50 us for 200 steps, and we kept the samples that the rig's log puts inside a busy turn.
That names the very load that waits, which hooks at functions cannot. It overstates the start of a turn, since an interrupted turn is more likely to find work.

A stripe's engine among 64 nodes, at ce61a873, on a virtual EPYC (family 25, model 1) with nothing else of ours. 2,514 samples, without [stale turns](stale-turns.md):

| | % | |
|---|--:|---|
| The end of a write | 10 | Four misses in a row: the port's operation, the pending write, its completion and pin, and the pacer's peer. |
| Looking a peer up, in three tables | 6 | We believed that these were fetched ahead. |
| A finished fold | 6 | The count of claims, the cell and the seal, each just written by another core. |
| The trailer of a body that has landed | 5 | A page walk and a miss to memory. |
| The outbox's frames and their owners | 5.5 | |
| A finished take | 2.6 | |
| The seals | 2.8 | They are 11% of the instructions. |

So instructions mislead: the seals looked the dearest, and the end of a write, at 4% of them, harmless.

## What was changed

1. **Link-time optimisation** (ce61a873), with `-fno-plt` and `-fno-semantic-interposition`, for GCC. The objects of five folders hold both kinds of code, and only the library's link uses the new kind, which takes 10 s.
2. **One record** (a4cdfdc3). A *sending* holds the card's context, the frame, its head, its owner and what the engine is told at its release. A registration is pinned only when the registry is about to forget some.
   A link's slots lie within it. The pacer builds an envelope in its queue and releases it from there, which TCP shares, as it does the cheaper encoding.
3. **Prefetches that exist** (c4eeba45). GCC takes a function that only calls `__builtin_prefetch` for one without an effect, and drops its calls.
   The [fetching ahead](cheap-messages.md) of the pacer's peer and the node's number had compiled to a bare `ret`. Look at the disassembly of any such hint.
4. **Flags for each engine** (9000c2a9). Two stripes took one line from each other twice for every result, once with a locked instruction.
5. **Several turns in a row** (71d7902f), for a rank that only drives a card's engine. Its own loop had taken 0.3 us between any two.
6. **A landing's records fetched together,** and leases side by side (2e9f52a2).

## What that gains

Real, by `engine_costs.py`: microseconds for each end, all told, old and new in turn.

| | before | after | |
|---|--:|--:|---|
| Change 1 | 5.92; 5.17; 5.32 | 5.20; 5.07; 5.10 | 256 nodes, eight ranks and three engines, on that EPYC. Its host was busy: the same old code has read 4.3. |
| Changes 2 to 6 | 2.90; 2.60; 2.48 | 2.54; 2.26; 2.36 | 16 nodes, two ranks and one engine, on four cores of a newer EPYC that was compiling. Change 4 plays no part there. |

We had expected a tenth from link-time optimisation, and found 4%. **Changes 2 to 6 were not measured one by one, nor on a quiet machine.**

## What was not built, or did not help

| | |
|---|---|
| The trailer within the sending | It would spare a page. But it must be registered, and a provider may open such memory to whoever guesses a key. Pointers, and the head that the detour sends again, must not lie there. |
| One header for a fan-out | Each copy has its own serial, grants and stamp, and so its own seal. Only the queueing could be shared, which is about 100 instructions. |
| One completion for several writes | Writes go to different peers and end in any order, and the pacer learns from each. |
| Fetching all of an engine's state at the start of a burst, or while it idles | That would move the cost into turns which the rig does not charge. |
| A stripe's pacer counts only its own share of a round trip as having left | *Modelled,* 1,024 ranks, a made-up table: `karsvik` 1,629 us for 1,625, `one-late` 1,589 for 1,601, `calm` 1,529 for 1,530, `slow-link` 1,612 for 1,622. That is the noise. |

What is left is flat again. A piece that lands still needs a trailer from memory, and a line to a rank and back, [which alone take nearly 1 us](cheap-messages.md#why-that-is-not-enough).

A prefetch of a fold's three lines, which are about 6% of a stripe's time, is in 455ea8f3. It was never timed, and so is not in the product.

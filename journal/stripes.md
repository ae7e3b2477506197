# Several engines on a node

**Decision.** Over RDMA, a node of seven ranks or more runs three engines, each in another rank's process and with an endpoint of its own. The main one has the
halos and the agreement. The other two each take a *stripe*, every other round of a long allreduce's pieces. That makes pieces of 32 KiB affordable, and took the
modelled `karsvik` step from 1,756 to 1,595 us and `calm` from 1,597 to 1,424. The target of 1,500 is still missed.

Steps are modelled: `karsvik.toml`, 8,192 ranks, library buffers, agreed completion, seed 51, rows of 8, and 4 steps after 4 to 6 of warm-up, unless they say otherwise.
Such runs differ by about 15 us. Others were changing the schedule and the agreement in the same hours, so only the figures of one table compare.
**All charge the table of costs that was measured with one engine,** and each engine pays in full for entering and committing the vector.

## The problem

One core had 620 us of engine work in a step, two thirds of it due before the late rank comes at 400 ([the measurement](engine-costs.md)). So the early sums were not ready,
and control messages waited behind pieces. We first scaled the costs by kind, the provider's included, to see which part was worth moving:

| Halo | Pieces | The rest | Pieces of | Ranks kept from summing | Step |
|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 1 | 64 KiB | 1 | 1,779 |
| 0.1 | 1 | 1 | 64 KiB | 1 | 1,699 |
| 0.5 | 0.5 | 0.5 | 64 KiB | 2 | 1,579 |
| 0.4 | 0.8 | 0.6 | 64 KiB | 1 | 1,608 |
| 0.3 | 0.27 | 0.6 | 32 KiB | 1 | 1,556 |
| 0.3 | 0.27 | 0.6 | 32 KiB | 4 | 1,619 |
| 0.3 | 0.12 | 0.6 | 16 KiB | 1 | 1,547 |

A second engine for the halo alone would gain 80 us, and less once halo blocks shared their messages. And cores are not free: a node's folds take 1,870 us of them.

## Options

| | |
|---|---|
| The rank that folds a piece also posts its write | By the table, 95 us of the 620. It needs an endpoint in every rank, and all the receiving stays. Not built. |
| Results without any work for each piece | They are the cheapest messages, and come after the late arrival, when the engine has time. Not built. |
| A communicator for each stripe | Each would agree by itself, so ranks could disagree on whether the whole had succeeded. |
| More threads in the engine's process, as over TCP | They would share one schedule behind a lock, and yield to their ranks between messages. |
| **An engine for each stripe, in another rank's process** | Built. The transport, the pacer and the turn are used as they are, and a schedule only learns to skip the pieces of others. |

## What made it small enough to be safe

[We had judged](cheap-engine.md) that the schedule, the slots and the windows could not be divided safely. The way out was to divide only allreduces. A node that has all the
results of a stripe knows that no node needs another sum of it. So a stripe's engine never needs the commit: it closes its window, says that it has finished, and
does not look at the operation again. The main engine acknowledges only after that, so no memory is reused under an engine that is paused. The agreement and recovery did not change.

The engines share one small board (`engine/stripe_board.hpp`). A start goes one way, with the nodes that have declined their shares. A finish and the first stripe's pace go
the other. A stripe's engine makes no folds, since another operation that it looked at could commit meanwhile.
[The argument for late writes](remote-writes.md) holds for each endpoint by itself: a piece is in one stripe, and is sent to a node once.

A second reader found no wrong answer, but a hang if the nodes' settings gave them different numbers of engines. That is now an error at the start.
The tests are the API's with three engines, over `net` and Soft-RoCE; the late writes; further seeds of the pause test; and simulated kills and pauses of a stripe's rank.

## How to deal the pieces, and who sums

Each row is the real design, at the first hour's schedule and agreement, where one engine took 1,779.

| Engines | The main one's share | Pieces | Ranks kept from summing | `karsvik` | `calm` |
|--:|--:|--:|---|--:|--:|
| 2 | a half | 64 KiB | both | 1,668 | |
| 2 | none | 64 KiB | both | 1,700 | |
| 3 | a third | 64 KiB | all three | 1,677 | |
| 3 | none | 32 KiB | all three | 1,623 | |
| 3 | none | 32 KiB | the main one | 1,664 | |
| 3 | an eighth | 32 KiB | all three | 1,610 | 1,489 |
| 3 | an eighth | 32 KiB | none from folds, all from tasks | 1,639 | 1,451 |
| 4 | none | 32 KiB | all four | 1,693 | |
| 4 | none | 32 KiB | the main one | 1,613 | |

A rank that sums between two turns holds each hop up by 14 to 35 us, and one that does not is missed at the folds. Four engines gain nothing for that reason.
With no pieces, the main engine's rank can sum again, which gave 1,603 against 1,625. That is what was kept.

## What went wrong

- **An eighth for the main engine** was meant to let it measure the node's pace by itself. But slow links went unseen, perhaps because its few pieces passed the others' queues.
  The first stripe now measures, and reports.
- **Each pacer took the others' bytes in the card for a queue in the network,** and left gaps. A bystander's worst allreduce took 73 us, against 60 with one engine (256 ranks, no costs of ours).
  The engines now publish their backlogs, which count in a payload's wait: 65. Counting them towards the limit too was worse (79, and 1,573 against 1,537 for the step at 2,048 ranks).
- **Two rounds in a stripe** lost: 1,547 us against 1,454, at 256 ranks in one row with no costs of ours. We suppose that lateness shows too late in them. An operation is divided only with four for each.
- **On the rig a step took 300 ms.** Each endpoint there has card threads that spin, and three endpoints' shared the node's two cores for them. With a core for each card, the stall was gone.

## Where that leaves the step

At c0f20c98, with pieces of 32 KiB forced for the stripes, and the library's own plan for one engine:

| | One engine | Three | Target |
|---|--:|--:|--:|
| `karsvik` | 1,756 | **1,595** | 1,500 |
| with local completion | | 1,465 | 1,400 |
| with blocking calls and private buffers | 2,448 | 2,384 | |
| `calm` | 1,597 | 1,424 | |
| `karsvik`, the fixed grid | | 1,595 | |

Of the 495 exposed microseconds, 274 are on links and in their queues, 110 in the agreement, 66 in the engines and 30 in the pacers' gaps. Blocking calls gain little:
their time is in the copies, which every rank makes for itself, engine or not.

## What is left

- **No gain has been shown on real cores.** The one run, on a busy machine with two nodes of three ranks at 25 Gb/s, where the link is the limit, exposed 4.9 ms against one engine's 4.6.
  When a stripe's rank is the late one, its thread takes the turns. The model gives that thread
  a core at once, and the real one must compete for it. That now happens in three steps of eight, and not in one.
- **A bystander is protected less,** since each engine may have a payload on its way to a congested receiver.
- **Several slow links at once** were not relieved in a job with none of our costs: five cores fold so slowly that the links stood out too little. One slow link is.
- **Locked memory** is 150 MiB for the node, and 4 MiB and 45 KiB a peer for each engine. If all three had talked to all 1,023 nodes, that would be 297 MiB. A stripe's engine talks
  only to its neighbours in the grid and, in a root, to late nodes' rows, so we estimate 215. It has not been measured.
- Nodes of four to six ranks have one engine, and so has a job in which any node is that small. Two might pay there. Over TCP, stripes work, and might replace the I/O threads. We timed neither.

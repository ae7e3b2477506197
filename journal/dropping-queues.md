# Links that are capped, behind queues that drop

**Decision.** A node that sees long delays or losses to several peers sends at the rate at which its link delivers to it. On 32 capped machines that halves the time, and
with a late rank following arrivals now pays on real machines. Pacing no longer stands aside at any round trip, and one measured profile of the link replaces the tests for tunnels and slow links.

*[The last part](#the-rate-and-how-far-ahead) changes the rate a little. [The final runs](capped-links-measured.md) replace the results here, and [the slow runs of one capped link](finding-slow-nodes.md#uneven-links) have been explained.*

Real figures are exposed ms on two-core virtual machines, with two ranks each, private buffers, agreed completion and 4 MiB. Their speed varies by half from one set of machines to the next.

## The cause

With every link capped at 400 Mbit/s we took over 300 ms, where the bytes need 160. We assumed that the receivers were overrun. Bursts of datagrams showed otherwise.

| 59 KB datagrams, sent at once | sent | arrived |
|---|--:|--:|
| from one machine to one | 64, 256 | 45, 48 |
| from fifteen to one | 30, 60, 120 | 30, 58, 63 |
| from one to fifteen, counted at one of them | 2, 8, 32 | 2, 3, 4 |

There is a queue of 50 ms *each way*, it drops at the tail, and the sender's kernel sees neither: 15 MB were accepted in 5 ms. A vector is 84 ms of the link, so **every node
overflowed its own outgoing queue**, twice a step. TCP cannot help, since each connection has a piece or two, well within its window. Gloo sends to one peer at a time, and lost nothing.

A wrong guess: that our 20 ms timeout made TCP resend what was only late. Three quarters of the resent segments were really lost, and with 200 ms the step took 455 instead of 351.

## Options

16 machines, single runs, with the limits set by hand:

| | 128 KiB pieces | 56 KiB | 128 KiB, no cap |
|---|--:|--:|--:|
| nothing | 351 | | 67, 62 |
| 256 KiB unacknowledged for the whole node | 373 | | |
| 512 KiB | 248 | 343 | |
| 1 MiB | 194 | 223 | 72, 79 |
| **the link's rate** | 176 | 195 | |

A window needs no rate, but a piece of one packet is probably acknowledged late, and the window that suits the cap is too small without one. Grants cannot protect a sender's queue, as every receiver grants at once.
[For the receivers' queues](grants-or-gaps.md) we built both grants and gaps.

The rate is the incoming link's, which needs no probe and which other people's queues cannot drive to zero. The limit starts only on evidence, and rises until it is lifted. Three things went wrong on the way:

- It rose by half within two steps, and some steps took 320 ms. It now rises only while delays are under 5 ms.
- On a fast link it never started, because two losses had to come within a few dozen payloads, and TCP is asked only every 50 ms.
- After a loss it stayed at what the link had delivered *while losing*, 70% of its rate.

## The late rank, and the plan

The late node sends 4.5 MB and no more, as it should. What remained was the last round's fan-out, a whole vector if there is only one round. On 32 machines, single runs:

| pieces, and rows | 16 KiB, 32 | 32 KiB, 32 | 32 KiB, 8 | 56 KiB, 8 | 56 KiB, 4 |
|---|--:|--:|--:|--:|--:|
| one rank 240 ms late | 112 | 123 | 123 | 131 | 160 |

[The rule](plan-rule.md) had jumped between 32 and 256 KiB, since our own queues lengthened its round trip. In a tunnel a piece now takes 750 us at most, may be 16 KiB, and up to 32 nodes form one row.

## Results

32 machines, alternated, every answer checked ([raw](../benchmarks/results/machines/capped.jsonl), [plan](../benchmarks/plans/capped.toml)). We warm up for 20 steps. The peers have the best of three and four
algorithms, tried under the cap of 400. The first set of machines was slow, and the second quick.

| | one at 600 Mbit/s | all at 400 | and one rank late | no cap |
|---|---|---|---|---|
| target | 85 | 200 | 125, and 0.75 of the grid | 4f2490f + 3% |
| **slow set:** 697e7b4 | 86, 85, 86 | 193, 205, 178 | 129, 119, 125 | 70, 74, 65 |
| `grid-agreed` | 145, 137, 125 | 196, 186, 180 | 170, 166, 169 | 75, 66, 86 |
| 4f2490f | 129, 184, 127 | 379, 365, 379 | 346, 310, 302 | 72, 85, 70 |
| Gloo | 219, 185, 143 | 289, 261, 272 | 245, 244, 237 | 141, 158, 153 |
| Open MPI | 186, 205, 187 | 332, 329, 336 | 255, 250, 270 | 216, 202, 193 |
| the same set: b09f205 | **126, 95, 122** | 181, 195, 187 | 127, 141, 132 | 78, 61, 72 |
| beside it, 4f2490f or `grid-agreed` | 129, 161, 140 | 192, 194, 190 | 171, 169, 168 | 67, 67, 79 |
| **quick set:** 4c401d8 | 84, 78, 80 | 172, 174, 173 | 112, 127, 111 | 55, 70, 63 |
| beside it, 4f2490f or `grid-agreed` | 145, 130, 119 | 215, 174, 186 | 166, 166, 167 | 57, 68, 59 |

The older build is beside the first and last columns, and the grid beside the two between.

- The quick set meets the three capped targets in the median. The slow set meets only the second: the first and third are missed by a hair at 697e7b4, and clearly at b09f205.
- Without a cap the runs scatter by more than 3%. The sums of these three series are 8% below, 1% below and 1% above the older build's. With a rank 64 ms late, 697e7b4 took 46, 41, 43 against 57, 51, 53.
- **We did not explain the 126 and 122.** That is what the step takes when the slow node keeps its share, and the test for slowness had become stricter in between. On the quick set it did not happen, even with a busy loop on
  every machine (86 to 91), and loosening the test changed nothing there.

## Measured again at 31f4b2d

A third set of 32 machines, alternated as above, with no wrong answer. It slowed down as we went: without a cap, a first trial took 56 and the series twelve minutes later 71 to 84.

| | one at 600 Mbit/s | all at 400 | and one rank 240 ms late | no cap | no cap, one rank 64 ms late |
|---|---|---|---|---|---|
| 31f4b2d | 74, 77, 78 | 184, 183, 189 | **125, 129, 129** | 81, 84, 71 | **60, 51, 60** |
| `grid-agreed` | 119, 116, 118 | 190, 185, 187 | 171, 174, 173 | 87, 69, 67 | 54, 50, 57 |
| 4f2490f | 145, 119, 153 | 366, 380, 381 | 303, 331, 321 | 87, 78, 73 | 58, 52, 49 |
| Gloo | 154, 162, 156 | 283, 278, 288 | 265, 275, 283 | 157, 148, 140 | 123, 149, 123 |
| Open MPI | 186, 191, 204 | 311, 342, 326 | 299, 274, 269 | 200, 192, 186 | 169, 158, 136 |

The first two targets are met. With a late rank under the cap we take 0.74 of the grid's time, but miss 125 by 4 ms in the median. Without a cap, the calm runs add up to 1% below the older build's,
but to 5% above on a fourth set (62, 57, 55 against 54, 54, 58). With a late rank they are 7% above, and behind the grid: the gain seen at 697e7b4 did not show. Three runs that scatter this much cannot settle 3%.

For the one slow link, the job's summary says whether it was relieved:

| | with relief | operations of 40 that name it, as `slow link` | `LATECOMER_DISABLE=slow-relief` | 4f2490f |
|---|---|---|---|---|
| third set | 77, 81, 85 | 18, 37, 37 | 119, 128, 124 | as above |
| the same, once it had slowed | 90, 79, 79 | 37, 37, 38 | 134, 129, 126 | 172, 154, 147 |
| fourth set, which was quick | 77, 76, 76 | 38, 38, 38 | 124, 115, 116 | 126, 127, 122 |

It was relieved in every run. An operation names only one node, and in the run with 18 an uncapped machine was named in 19. Without relief the step takes what b09f205 took in its bad runs, which supports our reading of them.
They did not come back, but these were other machines, and the peers ran faster on them than on the slow set, so that does not prove a cure.

We also played [one fault of each kind](../tests/faults/plans/every-kind.toml) once, on the third set with 256 ranks and one machine at 600 Mbit/s. The checker found no violation in 254,432 successes and 1,271 errors,
the slowest error took 1.62 s, and no bystander was blamed ([raw](../benchmarks/results/machines/capped-faults.jsonl)).

## Without machines

`scripts/shaped_lab.py --hidden` puts a router before each node, since a bridge lets TCP see the queue. With 8 nodes, 2,500 KiB and packets of 60,000 bytes, 4f2490f took 170, 183 and 210 ms, and 083f98d 131 twice.

The model has ports that drop, in `machines/capped-400m.toml`. It gives 178 with nobody late, 117 with one late and 170 for the grid then. Unpaced, with 128 KiB pieces, it gives 274, which is too kind, and with small pieces far too kind: it has no TCP windows to collapse.

## The rate, and how far ahead

A recorded step with a late rank showed the 126 ms: 94 until the late node's 4.2 MB had arrived, 25 until the last result had, and 7 for the agreement. The limit let a node run only one round trip ahead of its link, so a driver that woke late left it idle.
32 machines at 400 Mbit/s, every run ([raw](../benchmarks/results/machines/capped-trials.jsonl)):

| least rate, over the measured one | further ahead by | one rank late | nobody late |
|---|---|---|---|
| 1.03 | 0 | 133, 128, 118, 116 | 179, 180, 178 |
| 1.03 | 10 ms | 121, 114, 116 | 179, **284** |
| 1.03 | 25 ms | 130, 126 | **329, 351** |
| 1.1 | 0 | 121, 118, 117 | 178, **297** |
| 0.95 | 5 ms | 123 | 180 |
| 0.95 | 10 ms | 118 | 181 |
| 0.9 | 10 ms | 122 | 176 |

**Tuning on the late rank alone would have gone over a cliff.** The rate is measured on the best batches, which gave 50 to 52 MB/s on a link that carries 48. So 1.03 was up to 12% too fast, the queue grew through each vector, and a few packets lost at its end
cost a timeout in every step. The limit could never fall below that. Now it falls to 0.95 while delays are long, and in a tunnel runs three round trips ahead, 10 ms at most.

We also tried again to let a node of two ranks [send its early input ahead](joining-at-the-root.md) (as in c13299d), since cores are idle under a cap. The late node then sent 3.6 MB in place of 4.2, and the step took 113 to 127 ms: no gain, since the owners' links carry as much.

## What is left

- **A hidden queue of 2 ms still drops,** and the step is no shorter than at 4f2490f (80 to 84 ms against 78 to 80, in namespaces at 1 Gb/s). A token bucket lets short batches through too fast, so the rate came out at 140 to 180 MB/s for 125.
  Batches of 2 MiB measured it well and halved the drops, but gained no time. It would take a rate below the link's.
- The first two or three vectors go unpaced, which costs a job about half a second once. A window from the start would cure it, but cost uncapped links a tenth in the table above.
- **Another communicator's short sums gain nothing on these machines.** Their 99th percentile was 134 ms paced and 150 unpaced, and their median 61 and 37. Even 0.85 of the rate only gave 118 and 41, and cost the step 12%.
  We think that they wait at each hop in a receiver's hidden queue, which many senders keep filled when links are this full.
- A cap that is lower for sending than for receiving is left to TCP.

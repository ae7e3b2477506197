# The new path on 32 machines

## The questions, written before the run

Neither the new data path nor the new detector has run between separate machines. On one machine `sendfile` hands pages from socket to socket, a datagram is never lost or overtaken, all nodes are equally fast, and there are 16 at most.
The butterfly, the claims of a late node and the agreement's datagrams were all chosen there. So one machine cannot say:

1. With one rank late, is our exposed time 2.5 times below the best tuned peer's? It was 1.7.
2. Is it twice below on capped links? It was 1.5 to 2.0. Has any row lost over 3% since c2d6a585?
3. Does the simulator, calibrated beforehand, predict ours within 15%?
4. Do the promises hold there, under load?

We ask now, while the answers can still change the code. The cluster is 32 machines of two cores, as last time, so that the figures compare. It is the smallest on which a plan has several rows of 16.
The order is: calibrate, predict, tune the peers, time everybody in turn three times, and then the faults. We expect to hold it for 35 minutes.

## The answers

**No to the first three, and yes to the last.** The lead with a late rank is 1.6, and 1.7 to 1.9 on capped links but for one row that stalled. The new path gains nothing here, since a tunnel's packets are the limit and not our work.
The run did find that we had become 15 to 20% slower than c2d6a585, and that is mended. We held the machines for 40 minutes, which is 42 core-hours.

All figures are real: exposed ms of each run, in the order run, with private buffers. The library is ebc0ed61. No run gave a wrong result ([raw](../benchmarks/results/machines/new-path-32.jsonl)).

| links | Latecomer | c2d6a585 | `grid-agreed` | Open MPI | its nonblocking Rabenseifner, in place | Gloo | MPICH 5 |
|---|---|---|---|---|---|---|---|
| no cap | 61, 75, 93 | 57, 67, 106 | 67, 90, 92 | 107, 119, 150 | 146, 151, 161 | 135, 166, 184 | 215, 210, 197 |
| no cap, one late | 68, 61, 61 | 60, 50, 58 | 92, 45, 64 | 94, 89, 117 | 114, 111, 163 | 109, 121, 138 | 136, 132, 160 |
| one at 600 | 89, 92, 92 | 86, 82, 77 | 156, 148, 133 | 152, 150, 162 | | 175, 155, 159 | |
| all at 400 | 276, 178, 285 | 197, 197, 193 | 185, 199, 243 | 278, 275, 268 | 332, 309, 319 | 287, 268, 314 | |
| all at 400, one late | 118, 132, 129 | 143, 212, 124 | 171, 171, 169 | 224, 242, 216 | 295, 294, 297 | 251, 293, 239 | |

Without a cap we [searched](../benchmarks/results/machines/new-path-tuning.jsonl) thirteen algorithms of Open MPI 4.1 in place, and nine of MPICH 5. None beat the settings that the last search had found, so those are the column "Open MPI".
Two forms of its `han` crashed in place. Open MPI 5 and UCC need a remote shell to start, which these machines may not have.

**Steps of a second.** Under the cap, three of the twelve runs of the two libraries had a step of 1.0 to 1.4 s: two of ours, and one of c2d6a585's. With nobody late the median steps were alike, 177 to 197 ms against 176 to 191.
We did not trace them. Paths here [have stalled for that long before](bypass.md), and a queue that drops could also make TCP back off. Twelve runs cannot show that the new code stalls no more often.

## Packing had stopped

The new code sent 5% more bytes. Busy cores make a fast link seem slow, so a node whose payloads often wait to be read had been told to doubt its link's rate, and not to pack.
In a tunnel they always wait. There a piece of 64 KiB fits one packet of 60,000 bytes if it is packed, and needs two if not, at 78 us each end. We take that for why 5% of the bytes cost so much time.
Now a node does not doubt a link whose round trip shows that it runs in software. Nothing else differs between the first two columns ([raw](../benchmarks/results/machines/new-path-packing.jsonl)):

| | ebc0ed61 | packing again | c2d6a585 | Open MPI |
|---|---|---|---|---|
| one late | 58, 47, 78, 46, 78, 64 | | 44, 38, 55, 38, 49, 41 | |
| one late, later | 59, 67, 55, 57, 54, 66 | 55, 46, 46, 53, 54, 52 | 56, 46, 49, 54, 44, 47 | |
| one late, later still | | 50, 47, 48, 37 | 46, 56, 52, 43 | 74, 81, 74, 76 |
| one at 600 | | 85, 87, 88, 86 | 84, 88, 80, 86 | 164, 160, 177, 170 |

The performance page has those last two rows, and the other three from before the mending.

Before we looked at the bytes, we had suspected the pacer and the plan. Beside the first row: no pacing 44, 47, 57, 96, 66, 60; pieces of 128 KiB 41, 47, 61, 59, 47, 56; of 44 KiB 83, 83, 83, 69, 75, 74.
With packing, 128 KiB gained nothing: 51, 46, 45, 42, and 86, 88, 88, 87 on the slow link. The rule chose 44 KiB in 4 of 18 runs, which cuts the vector into three pieces a node. That may still cost.

## The prediction

We calibrated the very machines, and had [the predictions](../benchmarks/validation/results/32-machines) made from the files alone. The uncapped ones were committed before the library ran. The capped file was too, and its predictions were computed during the runs. Real median / predicted:

| | Latecomer | | `grid-agreed` | |
|---|--:|--:|--:|--:|
| no cap | 75 / 106 | +42% | 90 / 95 | +6% |
| no cap, one late | 61 / 68 | +10% | 64 / 56 | -13% |
| all at 400 | 276 / 263 | -5% | 199 / 265 | +33% |
| all at 400, one late | 129 / 151 | +17% | 171 / 188 | +10% |

The -5% is luck: without its stalls that row takes 185. Under the cap, `calibrate` charged the tunnel 4.8 ns a byte where it had found 1.0, and saw some links at half their rate. We suspect that it takes waiting in the cap's queue for both.
The capped grid warmed up for 6 steps, and for 20 in the model. The one slow link was not predicted. `predict.py compare` had pooled the capped runs with the uncapped ones, as their commands are the same. It now goes by the case too.

## The promises

256 ranks, all links at 400 Mbit/s, and the plan `every-kind` ([raw](../benchmarks/results/machines/new-path-faults.jsonl)): 160,485 successes, 1,271 errors, no violation, and no bystander blamed. The job returned to full size each time. The ballot's overtime had not landed yet.

| | slowest error, s | time lost beyond the fault, s |
|---|--:|--:|
| a rank killed | 0.12 | 0.29 |
| a machine paused for 4 s | 1.43 | 0.26 |
| one cut off | 1.61 | 0.44 |
| one replaced | 0.71 | 0.21 |
| 13 split from 19 | 1.64 | 0.38 |

A pause of 0.3 s, and resets of all 1,984 connections, gave no error.

# The finished round on real machines

**Decision.** We now compare with an Open MPI that sleeps while it waits, since that is quicker on these machines and explains much of what the shim had seemed to gain. We report every set of machines, also a crowded one on which several targets were missed.

All figures are real and from 8b21fb6, unless another commit is named: two-core virtual machines with two ranks each, private buffers, agreed completion, 4 MiB. Runs alternated, and none gave a wrong answer.

## A stronger rival

Open MPI 4.1 spins or yields while it waits, and here the same cores carry the packets. [A preloaded library](../benchmarks/peers/sleeping_yield.cpp) of a few lines makes it sleep instead. In [the search](../benchmarks/results/machines/capped-tuning.jsonl) that cut its exposed time
from 157 ms to 104 with no cap and a late rank, and from 247 to 226 under the cap. Rabenseifner's algorithm stayed best under the cap, and halving and doubling for Gloo.

## The step

To fit everything in, we ran 229 machines at once, in four groups. **That was a mistake that we had [made before](many-machines.md#the-second-round).** Every library was slower there, by up to 2.5 times on the 128, and the caps were no longer the limit. We cannot tell how much of that was our own load.
We shortened the runs on the 128, and afterwards ran 32 other machines alone, with only 10 to 20 steps a run and without 4f2490f. Exposed ms ([alone](../benchmarks/results/machines/links-32.jsonl), [crowded](../benchmarks/results/machines/links-crowded.jsonl), [plan](../benchmarks/plans/capped.toml)):

| machines | links | Latecomer | `grid-agreed` | 4f2490f | Gloo | Open MPI, sleeping | Open MPI, yielding | best peer / ours |
|---|---|---|---|---|---|---|---|--:|
| 32, alone | no cap, one rank 64 ms late | 56, 42, 45 |  |  | 136, 138, 136 | 79, 76, 66 |  | 1.71 |
| 32, alone | one at 600 Mbit/s | 87, 83, 79 | 117, 120, 128 |  | 171, 189, 181 | 152, 221, 165 |  | 2.00 |
| 32, alone | all at 400 Mbit/s | 184, 189, 181 | 182, 182, 180 |  | 270, 300, 288 | 275, 257, 334 |  | 1.49 |
| 32, alone | all at 400, one rank 240 ms late | 133, 123, 148 | 171, 169, 168 |  | 256, 254, 260 | 250, 227, 254 |  | 1.89 |
| 32, crowded, first series | all at 400 Mbit/s | 196, 265, 260 | 200, 250, 274 | 405, 481, 470 | 374, 516, 475 | 316, 389, 373 | 337, 393, 383 | 1.43 |
| 32, crowded, first series | all at 400, one rank 240 ms late | 148, 203, 238 | 183, 209, 181 | 346, 439, 399 | 389, 402, 363 | 323, 318, 317 | 320, 288, 306 | 1.50 |
| 32, crowded | no cap, one rank 64 ms late | 89, 88, 87 | 120, 83, 82 | 104, 95, 86 | 177, 161, 165 | 144, 134, 106 | 138, 147, 145 | 1.52 |
| 32, crowded | one at 600 Mbit/s | 118, 117, 100 | 173, 145, 124 | 153, 164, 144 | 193, 202, 187 | 201, 214, 187 | 240, 215, 207 | 1.64 |
| 32, crowded | all at 400 Mbit/s | 219, 329, 214 | 208, 264, 223 | 532, 527, 467 | 371, 336, 338 | 281, 293, 285 |  | 1.30 |
| 32, crowded | all at 400, one rank 240 ms late | 164, 143, 174 | 180, 174, 180 | 475, 381, 379 | 330, 279, 301 | 262, 250, 250 |  | 1.53 |
| 128, crowded | no cap, one rank 64 ms late | 177, 183, 210 |  | 175, 123, 163 | 310, 384, 315 | 302, 300, 283 |  | 1.64 |
| 128, crowded | one at 600 Mbit/s | 275, 229, 241 | 305, 315, 253 |  | 457, 492, 438 | 463, 452, 450 |  | 1.87 |
| 128, crowded | all at 400 Mbit/s | 377, 327, 448 | 401, 431, 401 | 586 | 590, 612, 690 | 583, 565, 697 |  | 1.55 |
| 128, crowded | all at 400, one rank 240 ms late | 208, 226, 284, 235 | 244, 240, 253 |  | 481, 416, 711 | 556, 450, 535 |  | 2.09 |

The targets were 3, 1.7, 1.2 and 1.8 times the best peer, and on 32 machines 85, 200 and 125 ms for the three capped rows. Ratios are of medians. Alone, the late rank under the cap **misses** 125 ms, and takes 0.79 of the grid's time where we wanted 0.75. Those runs warmed up for only 16 steps, but we have not shown that this is why. With no cap the lead is 1.7, **not 3**.

[Earlier that day](../benchmarks/results/machines/capped-trials.jsonl), on machines that were not crowded:

- On 32, with the latest changes to pacing and plan, the capped rows took 74 to 89, 174 to 182 and 114 to 119 ms. The grid took 165 with a late rank.
- On 128, the code from before those changes took 113, 195 and 153 ms in single runs, and Gloo 265, 358 and 313. With no cap and a late rank it took 70 and 86, 4f2490f 70 and 63, and Gloo 176.
- With no cap, eleven alternated pairs on 32 put us 3.3% behind 4f2490f with nobody late, and 1.0% with a late rank. The first five pairs gave +0.6 and -2.8%, and the six with a later build +5.6 and +4.6%. So **the limit of 3% is not met with any margin.** We have not found where that time goes.

**8,192 ranks** on 270 one-core machines, all at 400 Mbit/s, one rank 240 ms late ([raw](../benchmarks/results/machines/links-8192.jsonl)): the library took 388, 323 and 288 ms, and `grid-agreed` 470, 355 and 628. Open MPI took 1,115 and 1,089 yielding, and 1,470 sleeping. No run failed.

## LAMMPS

Debian's build on 32 machines, ms a step ([raw](../benchmarks/results/machines/lammps.jsonl), [plan](../benchmarks/plans/lammps.toml)). Every run had the first one's energy after ten steps, to six digits. The crowded series were cut short.

| machines | input | Open MPI, yielding | sleeping | the shim |
|---|---|---|---|---|
| at b87bcef, 400 Mbit/s | rigid bodies, 2 times each way | 108 | 66 | 81 |
| | 4 times | 251 | 197 | 140 |
| | peptide, 3 times, Ewald | 314 | 263 | 281 |
| | PPPM | 302 | 167 | 224 |
| at c00a052, 400 Mbit/s | rigid bodies, 2 times each way | 107 | 83 | 62 |
| | 4 times | 261 | 201 | 197, 166 |
| crowded, no cap | rigid bodies, 2 times each way | 116, 109, 119 | 134, 114, 118 | 179, 112, 136 |
| crowded, no cap | 4 times | 206, 218, 199 | 235, 186, 213 | 194, 150, 171 |
| crowded, no cap | peptide, 3 times, Ewald | 296, 292, 278 | 314, 381, 435 | 540, 349, 446 |
| crowded, no cap | PPPM | 294, 290, 297 | 253, 343 | 244, 274 |
| crowded, 400 Mbit/s | rigid bodies, 2 times each way | 128, 146 | 126, 199 | 110, 160 |
| crowded, 400 Mbit/s | 4 times | 282, 303 | 290, 354 | 270, 297 |
| crowded, 400 Mbit/s | peptide, 3 times, Ewald | 340, 417 | 549 | 417 |
| crowded, 400 Mbit/s | PPPM | 414 | 542 | 423 |

On machines that were not crowded, the shim was 1.1 to 1.8 times quicker than Open MPI as it comes. **Sleeping alone gave all of that for the peptide,** and about half or more of it for the rigid bodies. On the crowded machines neither helped,
but for the largest sum. So we no longer claim the 2.0 and 1.4 times that we had seen. These are one to three runs each, and they scatter widely.

## The promises

All links were capped at 400 Mbit/s, and on 32 and 128 machines one at 150. No promise was broken ([raw](../benchmarks/results/machines/links-faults.jsonl), with six rehearsals that passed too). `every-kind` has a kill, two pauses, resets, a cut, a split and the replacement of the slow machine.
`relieved` loses that machine in four ways. Each job returned to full size after each loss.

| machines | ranks | plan | successes | errors | slowest error, s | time lost beyond a fault, s |
|--:|--:|---|--:|--:|--:|--:|
| 32 | 256 | every-kind | 82,176 | 1,271 | 1.62 | 0.2 to 0.6 |
| 32 | 256 | every-kind, local | 82,662 | 1,271 | 1.58 | 0.2 to 0.4 |
| 32 | 256 | relieved | 66,048 | 1,015 | 1.63 | 0.3 to 2.5 |
| 32 | 256 | relieved, local | 86,510 | 1,015 | 1.57 | 0.2 to 2.5 |
| 128 | 1,024 | every-kind | 183,472 | 5,111 | 1.59 | 0.6 to 1.9 |
| 128 | 1,024 | every-kind, local | 240,814 | 5,111 | 1.68 | 0.5 to 1.6 |
| 270 | 8,192 | kill, pause, cut | 974,846 | 24,575 | 1.58 | 2.8 to 4.7 |

A soak on 32 machines with capped links ran for 29 minutes without an error. Then one machine vanished, unplanned: every survivor had its error within 0.8 s, and they went on without it. No machine's ranks grew by more than 3 MiB of about 82.

On 32 machines `latecomer status` showed the slow machine being relieved in three of every four seconds of `relieved`. On 128 it named it too, but we cannot say that it was relieved at the instant of its loss.
The lost machine's record went with it, and we do not know why it vanished; its neighbours had 7 GB free. The checker was told of that loss afterwards, timed by the machines' own beats, and then found no violation in 1.5 million successes.
One check first reported a false alarm: we had gathered 30 of the 32 records, and the missing ones held the planned pause. The same run's whole record passes. The checker should refuse a record with machines missing.

## The medians, beside 4f2490f

Communication in ms. The library is 8b21fb6.

| machines | links | Latecomer | the fixed grid, exact and agreed | 4f2490f | Gloo | Open MPI | best of those two / ours |
|---|---|--:|--:|--:|--:|--:|--:|
| 32, alone | no cap, one rank 64 ms late | **45** |  |  | 136 | 76 | 1.7 |
| 32, alone | one at 600 Mbit/s | **83** | 120 |  | 181 | 165 | 2.0 |
| 32, alone | all at 400 Mbit/s | **184** | 182 |  | 288 | 275 | 1.5 |
| 32, alone | all at 400, one rank 240 ms late | **133** | 169 |  | 256 | 250 | 1.9 |
| 32, crowded | no cap, one rank 64 ms late | **88** | 83 | 95 | 165 | 134 | 1.5 |
| 32, crowded | one at 600 Mbit/s | **117** | 145 | 153 | 193 | 201 | 1.6 |
| 32, crowded | all at 400 Mbit/s | **219** | 223 | 527 | 338 | 285 | 1.3 |
| 32, crowded | all at 400, one rank 240 ms late | **164** | 180 | 381 | 301 | 250 | 1.5 |
| 128, crowded | no cap, one rank 64 ms late | **183** |  | 163 | 315 | 300 | 1.6 |
| 128, crowded | one at 600 Mbit/s | **241** | 305 |  | 457 | 452 | 1.9 |
| 128, crowded | all at 400 Mbit/s | **377** | 401 | 586 | 612 | 583 | 1.5 |
| 128, crowded | all at 400, one rank 240 ms late | **230** | 244 |  | 481 | 535 | 2.1 |

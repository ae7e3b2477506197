# The validation page as it was

**No decision.** This is a record of predictions, by a model that has since been replaced.

This is what [docs/validation.md](../docs/validation.md) held before the simulator had [stalls and time-shared cores](stalls-and-shared-cores.md).
The closed forms and the comparison with ns-3 are still tests. The predictions of real runs are of the older model, at the commits named.

## Closed forms

`tests/sim/closed_forms_test.cpp` runs unpaced schedules on 2, 4, 16 and 64 nodes of one rank, with sums that cost nothing for each byte.
A hop is a latency and a message at each end, and w is the vector's time on a link.

| schedule | closed form | simulated, above it by |
|---|---|---|
| doubling and binomial, 8 bytes | log n and 2 log n hops | 1.0% and 0.6% |
| the same, 512 KiB in one piece | log n and 2 log n times (w + hop) | up to 1.3% and 0.7% |
| halving, 64 MiB | 2 w (n - 1) / n | up to 0.5% |
| grid, 4 MiB | 2 w (n - 1) / n + hop | 0.5% |

## ns-3

`build/bin/fabric_against_ns3` is built, and run by the tests, if Debian's `libns3-dev` (3.37) is installed. It plays the same messages of
128 KiB on one switch of the Karsvik machine. In the *incast*, 31 nodes send to one. In a *burst*, every node sends to every other, in turn
or shuffled, while other traffic takes 60% of node 0's link for 200 us. The queue is node 0's. Microseconds, ours / ns-3's:

| traffic | ports | finish | mean delivery | mean queue | longest queue |
|---|---|--:|--:|--:|--:|
| incast | unlimited | 166.7 / 166.7 (0.0%) | 156.7 / 164.2 (-4.6%) | 149.8 / 157.2 (-4.7%) | 159.8 / 159.7 (+0.1%) |
| incast | 512 KiB | 166.7 / 166.7 (0.0%) | 156.7 / 164.2 (-4.6%) | 21.0 / 20.2 (+3.7%) | 21.0 / 20.2 (+3.7%) |
| burst | unlimited | 286.7 / 286.7 (0.0%) | 91.2 / 91.4 (-0.1%) | 39.3 / 39.5 (-0.4%) | 86.7 / 86.9 (-0.2%) |
| burst | 512 KiB | 308.3 / 314.9 (-2.1%) | 115.3 / 118.2 (-2.5%) | 16.5 / 16.1 (+2.4%) | 21.0 / 20.9 (+0.4%) |
| burst, shuffled | unlimited | 286.7 / 286.7 (0.0%) | 103.1 / 103.4 (-0.3%) | 43.8 / 44.2 (-1.0%) | 86.7 / 86.9 (-0.2%) |
| burst, shuffled | 512 KiB | 332.3 / 338.9 (-1.9%) | 128.4 / 131.6 (-2.4%) | 18.3 / 18.0 (+1.5%) | 21.0 / 20.9 (+0.4%) |

ns-3 has no lossless switch, so for ports of 512 KiB its senders obey a credit rule that we wrote. Only the unlimited rows are wholly its own.

## Real runs on shaped links

    benchmarks/validation/validate.py measure DIR --nodes 8 -n 2 --mbit 2000 --steps 12    # as root
    benchmarks/validation/validate.py predict DIR

The first runs [`latecomer calibrate`](../docs/simulator.md#measuring-your-machines) on [shaped links](../docs/benchmarking.md#shaped-links), and then
every case three times, checking every result. The second simulates them from the machine file alone. Nothing was fitted.
The measurements are in [benchmarks/validation/results](../benchmarks/validation/results), from a quiet 32-core virtual machine (AMD EPYC).
They and the predictions are of commit 63d4434.

The workloads are the public ones, with times stretched by 200 Gb/s over the link's rate, compute cut from 700 to 200 us, and bursts eight
times as frequent. Real bursts are not in step with the simulated ones, and a run has only 12 steps after 8 of warm-up, in which the
library is still trying plans. All settings are the defaults.

A cell is the *exposed* time in ms: the median run ± half the range / the prediction (its error). That is the harder test, since the rest of
a step is dictated to both. Two schedules differ by more than their noise if their medians are further apart than either's range.

**8 nodes of 2 ranks, 2 Gb/s**

| | latecomer | grid | halving | doubling | binomial |
|---|---|---|---|---|---|
| calm | 35.9 ± 1.2 / 32.9 (-9%) | 30.5 ± 0.3 / 30.9 (+1%) | 32.6 ± 0.6 / 33.0 (+1%) | 55.7 ± 0.5 / 52.6 (-5%) | 70.6 ± 0.5 / 62.6 (-11%) |
| one-late | 20.3 ± 0.7 / 20.5 (+1%) | 29.6 ± 0.1 / 30.4 (+3%) | 26.1 ± 0.5 / 32.8 (+26%) | 48.2 ± 0.8 / 52.1 (+8%) | 45.7 ± 0.4 / 45.7 (-0%) |
| node-late | 21.3 ± 0.1 / 20.9 (-2%) | 29.9 ± 0.0 / 30.7 (+2%) | 26.4 ± 0.3 / 32.5 (+23%) | 47.9 ± 1.0 / 52.5 (+10%) | 42.7 ± 0.3 / 41.5 (-3%) |
| few-late | 21.6 ± 0.1 / 22.2 (+3%) | 29.5 ± 0.0 / 30.3 (+3%) | 27.7 ± 0.7 / 32.8 (+18%) | 49.3 ± 1.0 / 50.8 (+3%) | 47.5 ± 0.5 / 44.3 (-7%) |
| diffuse | 28.3 ± 0.7 / 28.2 (-0%) | 29.4 ± 0.0 / 30.2 (+3%) | 28.7 ± 0.4 / 34.5 (+20%) | 55.2 ± 1.7 / 52.2 (-5%) | 60.7 ± 1.1 / 55.6 (-8%) |
| bursts | 43.0 ± 0.6 / 46.7 (+9%) | 37.7 ± 0.3 / 41.8 (+11%) | 35.6 ± 1.3 / 41.7 (+17%) | 66.1 ± 1.1 / 69.0 (+4%) | 77.0 ± 0.9 / 68.9 (-11%) |
| karsvik | 25.1 ± 0.3 / 25.5 (+2%) | 29.7 ± 0.2 / 30.4 (+2%) | 27.3 ± 0.9 / 34.1 (+25%) | 49.2 ± 2.0 / 54.9 (+12%) | 50.2 ± 1.1 / 48.5 (-3%) |

- Error of the exposed time: median 5.5%, worst 26.0%; 25 of 35 cases within 10%.
- Error of the mean step: median 3.2%, worst 11.0%; 34 of 35 cases within 10%.
- Of 64 pairs that differ by more than their noise, 58 are ranked rightly.
  - Not `calm`, where halving beats latecomer by 9.3%.
  - Not `one-late`, where halving beats grid by 11.9%.
  - Not `node-late`, where halving beats grid by 11.6%.
  - Not `few-late`, where halving beats grid by 6.0%.
  - Not `bursts`, where doubling beats binomial by 14.2%.
  - Not `karsvik`, where halving beats grid by 8.1%.

**5 nodes of 4 ranks, 4 Gb/s**

| | latecomer | grid | halving | doubling | binomial |
|---|---|---|---|---|---|
| calm | 19.2 ± 0.2 / 17.3 (-10%) | 17.2 ± 0.6 / 15.9 (-7%) | 17.1 ± 0.5 / 20.1 (+18%) | 22.0 ± 0.4 / 21.9 (-1%) | 33.2 ± 0.7 / 35.4 (+7%) |
| one-late | 12.2 ± 0.1 / 12.0 (-1%) | 13.4 ± 0.1 / 15.5 (+16%) | 14.7 ± 0.6 / 16.9 (+15%) | 14.9 ± 0.6 / 18.6 (+25%) | 23.4 ± 0.4 / 25.2 (+7%) |
| node-late | 12.6 ± 0.6 / 12.1 (-4%) | 13.5 ± 0.0 / 15.7 (+17%) | 12.8 ± 0.7 / 16.2 (+27%) | 14.5 ± 0.3 / 18.0 (+24%) | 22.9 ± 0.2 / 25.3 (+11%) |
| few-late | 13.7 ± 0.1 / 13.1 (-4%) | 13.5 ± 0.1 / 15.4 (+14%) | 13.5 ± 0.2 / 16.8 (+24%) | 16.2 ± 0.2 / 18.6 (+15%) | 25.3 ± 0.9 / 26.5 (+5%) |
| diffuse | 15.6 ± 0.8 / 14.9 (-4%) | 14.4 ± 0.2 / 15.4 (+7%) | 15.2 ± 0.7 / 19.0 (+25%) | 18.4 ± 0.5 / 19.8 (+8%) | 28.7 ± 0.7 / 32.0 (+12%) |
| bursts | 19.9 ± 0.7 / 21.5 (+8%) | 18.2 ± 0.6 / 20.9 (+15%) | 17.7 ± 0.6 / 21.4 (+21%) | 22.3 ± 0.6 / 25.8 (+15%) | 34.5 ± 0.2 / 35.2 (+2%) |
| karsvik | 12.9 ± 0.1 / 14.9 (+16%) | 13.4 ± 0.3 / 16.9 (+26%) | 14.4 ± 0.3 / 17.4 (+21%) | 15.6 ± 0.2 / 20.0 (+28%) | 24.5 ± 0.6 / 27.1 (+11%) |

- Error of the exposed time: median 14.3%, worst 28.4%; 14 of 35 cases within 10%.
- Error of the mean step: median 5.1%, worst 13.3%; 32 of 35 cases within 10%.
- Of 58 pairs that differ by more than their noise, 57 are ranked rightly.
  - Not `calm`, where halving beats latecomer by 10.8%.

The first prediction had a median error of 56%, because the shaper missed its rate under load. [The journal](validation.md) has it.
The second, of commit 224aa43, had 4.8% and 12.9%, and is kept beside its measurements.

## 32 two-core machines

Two-core virtual machines over tunnelled TCP, 64 ranks, 5 ms of compute, a rank 50 ms late, 40 steps; [calibrated](../benchmarks/results/32-machines.toml)
in the same sitting as the [runs](../benchmarks/results/32-machines.jsonl), and predicted afterwards. Exposed ms, three runs / the prediction (its error):

| | library | library, unpaced | grid, pieces of 128 KiB |
|---|---|---|---|
| calm | 47.7, 60.3, 108.6 / 58.3 (-3%) | 46.1, 46.3, 47.2 / 55.7 (+20%) | 40.3, 40.9, 45.4 / 39.4 (-4%) |
| one-late | 25.5, 27.8, 28.4 / 24.6 (-12%) | 21.3, 26.0, 26.3 / 23.9 (-8%) | 16.1, 16.2, 16.5 / **40.7 (+152%)** |

With a late rank the simulator says that the library beats the grid by 40%. In truth the grid beat the library by 42%. The model then
gave each link one rate. These machines' cores carry their packets, so a node that only sends is far faster. That led to the
[stack](../machines/README.md); these machines were not calibrated again.

## 32 and 256 one-core machines

    benchmarks/validation/predict.py simulate benchmarks/plans/{step,tuned,ranking}.toml --machine-file FILE --machines 256 --out P
    benchmarks/validation/predict.py compare P benchmarks/results/machines/speed.jsonl

The cases are those of [the plan](../benchmarks/plans/step.toml), with a rank 96 ms late. Machine files and predictions are in
[results/one-core](../benchmarks/validation/results/one-core). The *first* prediction is from two calibrations of 32 machines, and was
committed before the runs on 256 (3ce5834; an earlier one, of older code, differs by 7% at most). Earlier runs on 32 machines guided the
choice of mechanisms, so that size is the weaker test. The *corrected* one has the same model, and a calibration of the 256 themselves,
after their runs. No figure was fitted to a collective. Speeds vary between runs, and between machines by a factor of two.

Exposed ms: the real median ± half the range, and the predictions with their errors. Halving ran once.

| case | schedule | 32: real | first | 256: real | first | corrected |
|---|---|--:|--:|--:|--:|--:|
| calm | library | 95 ± 7 | 97 (+2%) | 157 ± 11 | 112 (-29%) | 143 (-9%) |
| calm | grid | 83 ± 8 | 82 (-1%) | 138 ± 6 | 95 (-31%) | 108 (-22%) |
| late | library | 46 ± 0 | 34 (-27%) | 94 ± 8 | 42 (-55%) | 52 (-44%) |
| late | grid | 37 ± 3 | 30 (-20%) | 58 ± 6 | 32 (-45%) | 45 (-23%) |
| late | halving |  |  | 222 | 41 (-82%) | 54 (-76%) |
| calm-x8 | library | 116 ± 3 | 85 (-27%) |  |  |  |
| calm-x8 | grid | 110 ± 8 | 71 (-36%) |  |  |  |
| late-x8 | library | 59 ± 2 | 36 (-39%) | 108 ± 7 | 42 (-61%) | 52 (-52%) |
| late-x8 | grid | 38 ± 4 | 28 (-26%) | 72 ± 8 | 35 (-52%) | 44 (-39%) |
| late-x32 | library |  |  | 201 ± 11 | 49 (-76%) | 60 (-70%) |
| late-x32 | grid |  |  | 154 ± 13 | 44 (-71%) | 58 (-62%) |

| median error | 32, first | 256, first | 256, corrected |
|---|--:|--:|--:|
| mean step | 7% | 30% | 21% |
| exposed time | 26% | 55% | 44% |
| p99 step | 35% | 47% | 47% |

Six of the nine corrected cases are still over 20% off in mean step. [The journal](tunnelled-machines.md) has what was found and what was not.

**264 machines.** The prediction was committed first (ec8c210), from the calibration of the 256. These machines turned out twice as fast for each byte, so its
closeness is two errors that cancel: from their own calibration the model is as hopeful as before. The p99 is 49 and 60% off. Exposed ms, real / predicted / recalibrated:

| case | library | grid | halving |
|---|--:|--:|--:|
| calm | 116 / 128 / 80 | 100 / 125 / 84 | 164 / 123 / 82 |
| late | 76 / 55 / 29 | 46 / 50 / 27 | 56 / 55 / 32 |

Halving's 222 did not recur. The [calibration](../benchmarks/validation/results/one-core/all-264.toml) now shows what the model lacks: in a small round that
usually takes 1.5 ms, the median machine's slowest took 30, and some bulk rounds took 300.

**1,000 machines could not be had.** Modelled exposed ms: first / corrected / [the same file](../benchmarks/validation/results/one-core/prediction-after-hot-spots.jsonl)
after two [hot spots](hot-spots.md) were removed from the library. Going by the 256, expect the library with a late rank to take
about twice the last figure, the grid 1.3 to 1.6 times, and halving far longer.

| case | library | grid | halving |
|---|--:|--:|--:|
| calm | 120 / - / 136 | 116 / - / 132 | 109 / - / 131 |
| late | 48 / - / 57 | 43 / - / 52 | 43 / - / 55 |
| late-8192 | 48 / 57 / 57 | 43 / 53 / 53 | 40 / 52 / 52 |

## What the model lacks

- **A calibration holds for the machines that it measured.** The 256 took 1.6 times as long for a byte as the 32, and copied memory a
  quarter slower. That is the whole of the correction above.
- **Paths that stall, and whatever else slows halving fourfold on 256 machines.** The library's relaying is not modelled either. `calibrate` now
  counts such paths and shows how far its rounds spread, as a warning.
- **Many ranks to a core.** Each costs its machine 2 to 4 ms a step, two or three times what is modelled. With 32 the prediction is a third of the truth.
- **The price of waiting for the slowest node.** With a rank late on 256 machines the library is 36 ms behind the grid, and 8 in the model.
  Rare delays of 30 to 100 ms would explain it, but their rate has not been measured.
- **Without a `[stack]`, a link has one rate,** measured with all links loaded. At 4 Gb/s on shaped links `calibrate` finds 3.5 to 3.6; the
  shaper's 3.97 would have cut the second prediction's 12.9% to 6.7%. **The simulator then overrates what the library gains from a late
  rank.** Confirm with `latecomer bench`. The library's own time is within 10% in 13 of the 14 shaped cases.
- **On shaped links, halving with a late rank is predicted 15 to 27% too slow.** Pacing cost it 10% in the model. The rest is not explained; a modelled card
  sends in order, where TCP's connections share the link.
- **`bursts` is mostly predicted too slow, by up to 21%.** A modelled burst takes its share of the card first; a real one queues with the rest.
  That this is the cause has not been tested.

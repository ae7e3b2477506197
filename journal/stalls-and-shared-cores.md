# Stalls, and cores that are shared

**Decision.** The model has cores that are really shared, stalls and links that vary, and `calibrate` measures them. A blind prediction was then 7% off on 32 machines, 28% on 128, and 43% with 8,192 ranks.

On 256 virtual machines the model had been 55% too fast in exposed time, and with 32 ranks on a core it gave a third of the truth
([the earlier attempt](tunnelled-machines.md)). We suspected rare long stalls, but had never measured them. This time we had sets of two-core
virtual machines whose traffic goes through a tunnel on their own cores. All real figures here are from those, with two ranks a machine, private buffers and 4 MiB.
The test itself is in [docs/validation.md](../docs/validation.md).

## A survey first

Before touching the model I ran fourteen kinds of traffic on 32 machines for 80 s, and kept the time of every frame. A thread on each core asked to be
woken every 2 ms, and noted when it was late. No collective was among them.

| traffic, to 31 peers | round, ms: median | 99th percentile | freezes a second over 1 ms | over 10 ms |
|---|--:|--:|--:|--:|
| none | | | 0.23 | 0 |
| 8 bytes, every 20 ms | 6.6 | 12.8 | 0.66 | 0 |
| 4 MiB, every 100 ms | 19.0 | 34.0 | 0.92 | 0 |
| 8 MiB, every 100 ms | 31.0 | 40.5 | 0.46 | 0 |
| 8 MiB, 5 ms apart | 34.5 | 67.3 | 3.4 | 0.47 |

- **My guess was wrong for these machines: no path stalled.** Of two million frames the slowest took 96 ms. Nearly every long freeze came under full load and ended on a
  beat of 100 ms. That is the hypervisor's quota, which the model had. But it gave every node the same, where some nodes lost 20% of their time and others none.
- Short freezes are common, and other sets of 32 had four times as many, with a few of 30 to 90 ms.
- The stack used 37 ms of core time in a round of 31. So part of it runs on the second core.
- A packet costs 75 us after a rest, and 52 in a flood. A collective's control messages come after a rest.

## The old cores were right by accident

The old model predicted the mean of two steps on those 32 machines within 2%, and their 99th percentile not at all (54 ms against 92). Each piece of work booked the core that
was free first. A burst of packets booked both cores in turn, and nothing could use the gaps, so the engine never ran beside the stack. Compute booked no core, so 32 ranks
that each had 2 ms of work cost nothing. The first error hid everything that was missing.

I replaced the bookings by processor sharing. Each thread's work ends when one counter has grown by its length, and the thread asks again at the time that it is told.
The quota and the stalls simply stop the counter. The other way, booking in slices of 100 us, would have needed no callbacks, but a thread with short pieces of work
would have waited a slice for each. I did not build it.

At first the stack had strict priority. On one core, a node that was behind then could not send while it was receiving, and a calm grid took 4.6 times a vector's time where 3.5 is right. It now
has the weight of nice -10, which is what the tunnel has. That is the one figure here that `calibrate` does not measure.

## Counting stalls without counting the quota twice

A quota's freezes depend on the load, so they must come from the model and not from a replay. The stall probe therefore rests for two thirds of the time.

Heartbeats would have told a path from a machine, but they cost 80 us each, and four peers for each node watch too few paths. So the probe's own receipts watch 32 paths of each node, and a thread watches the
machine. The replay has no state: time is cut into slots of each stall's length, and a hash says which are stalled. So threads cannot change it.

The model has no stalls that are correlated between machines, and no node that is worse for minutes.

## The late step was still 30% too fast

Runs on 32 machines guided these choices, so they are no test of the model. No figure was fitted to them. Exposed ms on one set of 32, calibrated just before its three rounds:

| | calm: agreed | fixed grid | one late: agreed | fixed grid | the same late: agreed | fixed grid |
|---|--:|--:|--:|--:|--:|--:|
| real, median | 37.2 | 34.1 | 27.0 | 30.2 | 29.4 | 21.9 |
| shared cores, stalls, a quota for each node | 39.9 | 35.7 | 19.1 | 20.2 | 18.1 | 19.0 |
| and the two directions take turns | 40.3 | 34.8 | 21.1 | 20.0 | 17.8 | 18.8 |
| and so do the connections, and the links vary (those figures borrowed from another set) | 40.2 | 35.9 | 23.2 | 23.8 | 24.3 | 20.8 |

A late step is two fan-outs in a row: the late node sends each owner its piece, and each owner sends everyone the result. The model overlapped them. A packet trace showed that the real tunnel does not: it sends
one packet for each connection in turn, so nearly all pieces are complete only at the end of the first fan-out. The second then waits for the slowest of 31 owners. One machine's fan-out of 4 MiB takes from 0.65 to 2.1
times the median, so `calibrate` now has every node fan out in turn, and the model draws from those times.

## Ranks that share a core

On another set of 32 machines, single runs. Exposed ms, real / predicted:

| ranks a machine | calm: agreed | fixed grid | one late: agreed | fixed grid |
|---|--:|--:|--:|--:|
| 8 | 82 / 60 | 65 / 62 | 35 / 32 | 41 / 37 |
| 32 | 100 / 87 | 95 / 91 | 62 / 42 | 71 / 46 |

The old model had the fixed grid with 32 ranks at half the real time on the first set (55 against 111, and 33 against 66). What closed the gap is that compute now takes a core, that copies share the memory's bandwidth, and that each wake-up costs 30 us.
With 32 ranks and one late, the model is still a third too fast. The real ranks used about half as much core time again as the modelled ones. I suspect their polling before they sleep, and caches, but have not shown it.

That set's calibration caught a bad minute: its probe's round took 40 ms, where other sets took 24 and 31. With two ranks a machine it predicted calm steps 26 to 29% too slow, and late ones 10 to 20% too fast.
[Its file and runs](../benchmarks/validation/results/two-core) are kept as `practice-32`.

## The blind test: met on 32 machines, missed on 128

On a new cluster of 160 we calibrated 32 machines and committed the predictions (50cd7bb, 50bab54) before any run had started. The median errors were 7.4% of the exposed time and 4.6% of the mean step on 32 machines,
and 28.2% and 14.7% on 128. The aims were 25% and 15%. The earlier model had missed by 55% and 30% on 256 machines, though those had one core.

My first comparison gave 13% and 30%. It had taken the runs of an older build for the library's, because their command is the same. Runs are now matched by contender too. The prediction was not touched.

**It is still too hopeful about size.** On 128 machines the median machine was busy 9 to 15% longer for each step than on 32, and the busiest was 27% above the median where it had been 14%. The model only repeats the 32
speeds that it was given. A calibration of all 128 would have told a tail of slow machines from a missing mechanism, and we did not get one.

That calibration found no quota, where the earlier ones had. It also saw 5.7 freezes of a millisecond each second, enough to hide a beat, so I suspected the fit. Afterwards, as a trial, I gave the file the usual quota.
The calm steps on 128 came within 8%, but those on 32 became 12 to 44% too slow, and the late ones did not move. So that is not the explanation. The fit now ignores freezes under 3 ms all the same.

## One-core machines, and 8,192 ranks

The last cluster had 270 one-core machines. We calibrated 32, with the changed fit, which found the quota. The runs had begun when the predictions were committed, but I had seen none. On 32 other machines the median
errors were 13% of the exposed time and 8% of the mean step. On all 270, with one rank each, they were 21.8% and 15.8%, and every case was too fast. The earlier model had 55% and 30% on 256.

With 8,192 ranks on all 270 the model was far too fast: 103, 182 and 147 ms for agreed, local completion and the fixed grid, where the real medians were 242, 296 and 256.
That is 43% of the exposed time and 26% of the step. The earlier model had been 62 to 76% too fast in a like case. The order is right, including that local completion is the slowest there, but the grid finished only one run of three.

That prediction is of a single draw. Its workload says 30 ranks a node where the real one says 32, since the simulator places ranks by that figure and the launcher spreads them evenly. So `predict.py compare` does not pair the two.

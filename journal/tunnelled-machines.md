# Modelling machines whose cores carry their packets

**Decision.** The model charges the network stack's time to the node's cores, and plays a hypervisor's freezes. Its prediction for 256 machines still missed: [a later page](stalls-and-shared-cores.md) says why.

On 32 two-core virtual machines the simulator had the fixed grid with a late rank 152% too slow, and so ranked it behind the library
([validation](validation.md)). The next machines had one core each, a tunnel daemon on that core, and there were to be 1,000 of them.
The results of that time are in [earlier-validation.md](earlier-validation.md). All real figures here are from those machines, whose speeds vary between runs.

## What a survey showed

Before touching the model I ran forty kinds of traffic on 32 machines, and took each machine's idle and stolen time from the kernel, so
that the tunnel counted. No collective was among them. A *round* is frames to some peers and a receipt from each. Medians over the machines:

| traffic | round, ms: mean | 10th percentile | core time, ms |
|---|--:|--:|--:|
| 4 MiB to one peer | 25.3 | 18.7 | 10.6 sending, 15 receiving |
| 3.5 MiB to seven | 15.2 | 9.4 | 9.4 |
| 4 MiB each way with eight | 36.9 | 20.2 | 24 |
| the same, 30 ms apart | 20.7 | 15.9 | 24 |
| 8 bytes each way with eight | 3.6 | 1.7 | 2.1 |

- **The link is the core.** The library's thread took a tenth of that time, and the tunnel and the kernel the rest. The cost of a message
  steps up at each 60,000 bytes: 65 us a packet and 1.5 ns a byte, at each end, gave seven sizes from 4 to 512 KiB within about 10%.
- **A busy machine freezes for 25 to 40 ms, ten times a second.** I had expected heavy-tailed delays from other tenants, and meant to fit a
  distribution. But a pause between rounds removed the stalls and the stolen time, and `calibrate` later timed their beat at 100.03, 99.89 and
  100.02 ms. That is a quota of one core, to which the hypervisor's work on the packets is charged too: 0.8 s for each second of the tunnel's.
  The cause is inferred from inside; we cannot see the hosts.
- **A path has its own rate,** from 0.6 to 3 Gb/s, the same at each visit, and lower where the round trip is longer, as a window would make it.
  It hardly matters to a grid, which talks to many, and slows halving.
- **Machines differ,** from 0.7 to 1.5 times the median's core time for the same traffic. The same machine moved by up to 0.2 between two
  calibrations, which the model does not follow.

I also timed the summing kernels there: 12 to 20% slower against memcpy than the recorded costs, on 2 ms of a 100 ms step. No key was added.

## How the threads share the core

Runs of the step on 32 machines were at hand while I chose among these, so they are no test of the model; only the larger runs are. No figure
was fitted to them. Exposed ms with one rank a machine and pieces of 128 KiB, at aa7f244:

| model | calm: grid | library, unpaced | paced | late: grid | library, unpaced | paced |
|---|--:|--:|--:|--:|--:|--:|
| the stack takes turns, and the engine's messages cut in | 113 | 129 | 167 | 41 | 54 | 83 |
| the stack outranks all, as the daemon's priority has it | 114 | 124 | 123 | 42 | 56 | 56 |
| and the hypervisor's work is not slower on a slow machine | 101 | 114 | 114 | 41 | 50 | 50 |
| the same, calibrated on the machines that ran, not on 32 others | 92 | 102 | 102 | 34 | 42 | 42 |
| real | 88 to 92 | 102 to 107 | 110 | 33 to 35 | 48 to 50 | |

In the first, an engine emptied its whole vector into the stack's queue, receivers took that wait for other people's traffic, and pacing
doubled the messages. The second is also the simpler: the stack needs no queue, as each packet books the core when it appears. It errs the other
way, since pacing now costs nothing where it really cost 5 to 15%. The third came from the survey: throttled machines that were slow had
lost 0.5 to 0.6 of their tunnel's time to the hypervisor, and the others 0.85. (Only the last is committed; the first two were not kept.)

The last row but one is a warning: two sets of 32 machines differ by 10 to 20%, because the slowest machine sets the pace. The predictions
for more machines therefore draw on both sets.

## The test on 256 machines: missed

The prediction was committed first. Its median error was 30% of the mean step and 55% of the exposed time, and every case was too fast.

**Found: they were other machines.** I had taken a larger cluster for more draws from the same lot. But the median machine was busy 90 ms a step
where it had been 62, and `calibrate` on the 256 agreed: 1.93 ns a byte against 1.21, 65 us a packet against 52, memcpy at 13 GB/s against 18.
Presumably they shared their hosts with more of each other; we cannot see that. With that file the errors are 21% and 44%, and the ranking is
right, though halving is behind the library by 1 ms and not by 128. This is a new input, not a new mechanism, and it could not have been had in advance.

**Not found: halving,** 222 ms against 54. Gloo and MPICH, which also talk to one peer at a time, took 340 to 380. My guess was a tail of very slow
paths, as one of 256 measured 0.25 Gb/s. As a trial, not a prediction, I gave 1% and then 2% of the paths 0.1 Gb/s: halving rose to 63 and 69 only, since a
fixed schedule hides a slow pair behind the next late rank. So that is not it. What is left is stalls: the [bypass](bypass.md) exists because paths stop
for 0.3 to 1 s, and the baseline commit, which lacks it among much else, took 175 to 187 ms in the case where the library took 94. My probe reports a path's quickest rounds, so
it was blind to them by design. It now counts the paths that stall. A model of them needs their rate and length, from machines that we no longer had.

**Not found: ranks that share a core.** Machines were busy about 90, 118 and 217 ms a step with 1, 8 and 32 ranks, and most of the growth was outside our
processes. Between emulated nodes, a node sent 150, 190 and 250 packets a step, of which 115, 137 and 176 held data. So the halos' lone messages bring
acknowledgements that the model prices too low, but at 65 us each that is a few ms of the 100. I also suspected that packing was off with eight
ranks, and did not get to count the bytes. The model credits packing with 14% of a calm step, where [real runs](slow-networks.md) showed no gain.

I added no factor for any of these. Next time: calibrate on the cluster that will run, in the same minute; record each machine's bytes, packets and
the daemon's time over a run; and keep every round of the path probe.

## Looking again

With a rank late on 256 machines, the library took 94 ms, the grid 58 and halving 222, where the model has 52, 45 and 54. **We still cannot predict
that, and added no mechanism,** since none that fits has been measured apart from the collectives.

The records narrow it down. Halving's median step equals its mean, and its machines were idle two thirds of the time. The library's median is only about
10 ms below its mean. So whatever it is happens in most steps, and is waiting rather than work. By arithmetic, not by trial, that excludes
acknowledgements (a few ms), and slow start after idle (with segments of 60,000 bytes, 2 MiB takes two more round trips). The freezes were already out of phase in the model.

We then tried delays in a throwaway copy of the simulator, which has no bypass. Only the first rate is measured, from 32 machines ([bypass](bypass.md)); **the rest are
guesses, and no prediction.** Exposed ms, with the library as it ran then and pieces of 128 KiB:

| added | late: library (median step) | grid | halving | calm: library | grid |
|---|--:|--:|--:|--:|--:|
| nothing | 58 (159) | 45 | 55 | 155 | 109 |
| a path stalls for 500 ms, once in 670,000 packets | 108 (158) | 60 | 99 | 172 | 125 |
| for 100 ms, twenty times as often | 96 (217) | 49 | 60 | 144 | 114 |
| for 200 ms, as often | 172 (325) | 100 | 111 | 210 | 164 |
| each machine's traffic stops for 30 ms, 1% of the time | 92 (184) | 52 | 63 | 146 | 110 |
| 10% of the time | 204 (266) | 81 | 98 | 232 | 134 |
| real | 94 (179 to 193) | 58 | 222 | 157 | 138 |

- **The known stalls give the right means for the wrong reason.** They leave the median step alone and add steps of over 500 ms, which the real library never had in these cases.
- **Any rare delay opens the gap to the grid,** because a commit waits for the slowest of 256 nodes. Short freezes that do not come from load fit best,
  though not the calm grid. A third of what they cost the library was [a flaw in delegation](hot-spots.md).
- **Nothing gives halving's 222,** which is a single run. Not tried: retransmissions after 20 ms to a peer that is merely frozen, and a limit shared by a host's machines.

So that the next cluster can decide, `calibrate` now prints how its rounds spread over the nodes, and has pairs trade 2 MiB every 300 ms, as halving does. It also counted its
closing barrier as the hypervisor's work, an error that grows with the nodes; the file of the 256 has it. On 24 namespaces whose idle paths dropped everything for their first 2.5 s, it counted
no path as stalled or slow, since every probe begins with a round that is not timed.

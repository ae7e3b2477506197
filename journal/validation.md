# Checking the simulator

**Decision.** The simulator is calibrated without any collective, and its predictions are recorded before the runs. The first was 56% off. Its fabric is checked against ns-3.

The results of that time are in [earlier-validation.md](earlier-validation.md). Real timings are from a quiet 32-core virtual machine (AMD EPYC, AVX-512)
unless said otherwise. No change was made to the simulator to fit them.

## What calibration may see

A machine file fitted to collectives would predict collectives and prove nothing. So `latecomer calibrate` uses the start-up and the
transport, and nothing of the protocol. Every probe runs for a time and not for a number of bytes, as links differ by a factor of
thousands: 32 namespaces at 100 Mb/s on six busy cores took 10.7 s in all.

Jitter is fitted to the spread between the 10th and 90th percentile round trip. On a busy machine that gave 2.7 ms where the median trip
took microseconds, so it is now bounded by the median. Between namespaces the kernel delivers a packet within the sender's call. All of
a trip is then the cores' time, and the latency comes out at its floor of 0.1 us.

## The first prediction was 56% off

8 nodes of 2 ranks at 2 Gb/s, before pacing ("validation: the fabric against ns-3", e3d0f91); the runs are in
`benchmarks/validation/results/earlier/8x2-2gbit-small-bucket`. Exposed ms, the median run ± half the range / predicted:

| | latecomer | grid | halving | doubling | binomial |
|---|---|---|---|---|---|
| calm | 45.0 ± 2.1 / 67.6 (+50%) | 45.4 ± 0.6 / 50.1 (+10%) | 42.6 ± 2.2 / 50.1 (+18%) | 80.5 ± 5.0 / 85.2 (+6%) | 73.7 ± 0.8 / 111.8 (+52%) |
| one-late | 24.3 ± 1.4 / 33.5 (+38%) | 27.4 ± 0.3 / 49.3 (+80%) | 27.5 ± 0.9 / 51.5 (+88%) | 50.8 ± 1.8 / 77.2 (+52%) | 54.8 ± 2.2 / 97.5 (+78%) |
| node-late | 24.0 ± 0.6 / 39.3 (+64%) | 27.8 ± 0.6 / 49.7 (+79%) | 25.2 ± 1.1 / 51.1 (+103%) | 50.2 ± 0.5 / 81.8 (+63%) | 53.7 ± 0.7 / 96.1 (+79%) |
| few-late | 24.8 ± 0.9 / 41.7 (+68%) | 28.1 ± 0.8 / 49.1 (+74%) | 25.8 ± 1.0 / 49.4 (+92%) | 55.1 ± 0.8 / 82.2 (+49%) | 58.2 ± 1.3 / 97.0 (+67%) |
| diffuse | 34.2 ± 0.8 / 49.2 (+44%) | 34.2 ± 1.7 / 49.0 (+43%) | 35.7 ± 2.4 / 49.1 (+38%) | 65.5 ± 2.3 / 86.1 (+31%) | 71.8 ± 4.3 / 99.0 (+38%) |
| bursts | 47.8 ± 2.4 / 74.6 (+56%) | 46.8 ± 2.9 / 60.7 (+30%) | 43.6 ± 2.4 / 60.9 (+40%) | 71.0 ± 1.6 / 100.3 (+41%) | 79.8 ± 2.0 / 119.3 (+50%) |
| karsvik | 25.8 ± 1.8 / 40.9 (+59%) | 27.8 ± 0.5 / 54.4 (+96%) | 26.6 ± 0.3 / 57.0 (+114%) | 51.3 ± 0.8 / 84.1 (+64%) | 55.0 ± 0.8 / 101.8 (+85%) |

- Error of the exposed time: median 56.0%, worst 114.4%; 1 of 35 cases within 10%.
- Error of the mean step: median 25.9%, worst 40.7%; 2 of 35 cases within 10%.
- Of 53 pairs that differ by more than their noise, 50 are ranked rightly.
  - Not `node-late`, where halving beats grid by 9.4%.
  - Not `few-late`, where halving beats grid by 8.3%.
  - Not `karsvik`, where halving beats grid by 4.4%.

Calibration had found 1.20 Gb/s. Putting the nominal rate in the file cut the median to 11.8%, but made calm steps up to 36% too fast: the
links were really slow when all were loaded, and fast otherwise. My guesses were acknowledgements queueing behind data, and a limit on
the whole machine's packet rate. Both were wrong. The shaper's bucket, 250 us or 62,500 bytes, was just smaller than one of TCP's 64 KiB
batches, so it cut each into packets. Three nodes in a ring at 2 Gb/s, on a busy machine:

| bucket, us | Gb/s | core time, ns a byte | retransmissions of about 40,000 segments |
|---|---|---|---|
| 250 | 1.18, 1.45 | 2.0, 1.3 | 170, 268 |
| 300 | 1.96, 1.98 | 0.27, 0.26 | 5, 0 |
| 1,000 | 1.96 | 0.39 | 0 |

The bucket now holds 80 KiB ("scripts: a shaped link's bucket holds a whole batch of TCP's, or it misses its rate", fa67c1e). A larger one
would let more of each vector through for nothing. The median error of the same setup became 4.8%; pacing arrived between the two runs too.

## But real networks do the same

I took that miss for a fault of the laboratory, and repaired the laboratory. The two setups that came next were new, and both show a rate that
depends on how many links are busy. At 4 Gb/s the ring gave 3.58, and late cases are predicted too slow. On 32 real machines the ring gave
1.76 Gb/s, which predicts the calm grid within 4%, while the late case implies about 4 (inferred from the step, not measured on the link; a limit for
each connection may play a part, as the ring has one a node). The error favours the library, whose whole gain is
that a late node's link carries one vector instead of two.

So the missing mechanism seems to be a capacity that nodes share, beside each link's own, and a probe of one stream alone to tell the two apart.
Neither was built then; [the stack](tunnelled-machines.md) came later, for the real machines only. Writing the nominal rate into the file would halve the error at 4 Gb/s, but no user of a cloud has that figure, so the
published prediction is the calibrated one.

Halving with a late rank is another miss: 33.8 ms predicted, 30.6 if unpaced, and 25.8 real. The real figure is below the 30 ms that the late
node's link needs, so real nodes must leave a step further apart than modelled ones (4.5 ms of head start), and use that in the next.

Those figures are of commit 224aa43. All was measured again at 63d4434, after pacing had changed: the median errors went from 4.8% and
12.9% to 5.5% and 14.3%, and the wrongly ranked pairs from 4 of 115 to 7 of 122. Six of the seven are wins of halving that the model misses.

## ns-3 has no pauses

At first its ports had no limit and ours had 512 KiB. The incast agreed, but the bursts finished 7.5% and 16% later in ours, as senders paused
for node 0 hold up what they have for others. That is the mechanism that a lossless model is for, so the comparison was wrong, not the model.
Now both run both ways: unlimited, they agree to 0.1 us; with credits added to ns-3's senders, to 2.1%. Trains of four packets make the
incast's mean delivery 4.6% early, as messages end in eight rounds instead of 32.

Two traps in Debian's ns-3 3.37: its umbrella headers are not C++20, and with hidden visibility a program gets its own copy of the unit of
time, which crashed the second run.

## Measured again, with the shared engine

At 0120ad7, on 16 cores of a 32-core virtual machine whose other cores were busy, with 8 steps after 4 of warm-up. The median errors of the exposed time were 5.1% at 1 Gb/s,
5.3% at 2 and 3.7% at 4, and all 88 clear pairs were ranked rightly. Before, it had been 14.3% at 4 Gb/s.

I changed nothing for these links, so the gain is not mine to explain. The engine is now the one that really runs. But the setups are also smaller than before (4 nodes of 3 ranks at 4 Gb/s, where it was 5 of 4),
and have four workloads of the seven. A single earlier round of all seven gave 2.9% on 5 nodes of 2 ranks at 4 Gb/s. On 7 nodes at 2 Gb/s it gave 7.1%, with its last two workloads up to 44% off, while builds were running.
The ring still finds 3.5 Gb/s where the shaper has 4. A calm binomial tree is predicted 12 to 17% too fast at two of the rates, which I have not traced.

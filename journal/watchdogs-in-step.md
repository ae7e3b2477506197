# Keeping the watchdog from making ranks late

**Decision.** Every watchdog begins its rounds when the wall clock shows a multiple of the heartbeat. It wakes as often as before, and no limit of detection has changed.

## The problem

A bound rank that computes is preempted by its watchdog ten times a second, for 77 us on a virtual Xeon. A node's first three ranks also wake for their partners' heartbeats.
The phases were those of the ranks' starts, and drifted. Among 8,192 ranks, about 100 were hit in the computing of every step, and a step waits for its last rank.
Written into a workload as lateness, that took the modelled `calm` from 1,897 to 1,977 us.

The harm is in the number of steps that are hit, and not in the number of wake-ups. That is the old lesson of operating systems' noise.

## Options

| | Steps of 2 ms that are hit | |
|---|--:|---|
| As before | all | |
| Rounds of 250 ms for ranks without partners | all, by 40 ranks or more | It would gain nothing at this size. A gap of 200 ms counts as a pause, and a pulse of that age calls for a proxy, so both would have to grow. A harmless pause of 0.4 s would then come close to the 750 ms of silence. |
| No rounds for those ranks: the first three ask the kernel about them | all, by the first three | A fourth rank must keep watch while those three are paused ([the deputy](failure-detector.md)). |
| Rounds made by the rank, while it waits | none, if it calls often | It puts the supervisor and its mutex into every wait, and a rank that loses its core there silences its process. Not built. |
| **Rounds at common ticks** | one or two in 50 | A round can only come sooner than it would have. |

The middle column is arithmetic. Only the chosen option was built.

The wall clock sets the phase and nothing else, so a clock that jumps costs one early round. Where clocks disagree by much more than a step, each node's ranks still wake together, and the job is as disturbed as one with a rank on each node.
The lifter's looks fall on the same ticks.

## What remains

Ten wake-ups a second on every rank. The simulator charges each with 77 us, and three of them on a node's first three ranks, with clocks within 2 ms. That is at most 231 us in two steps of 50, or 9 us on the mean.
A simulated run of under 100 ms meets none. No job on several machines has been timed for this, so the agreement of real clocks is assumed.

We looked again for a way to five wake-ups a second that costs no slack, and found none. A round both gives this rank's pulse and reads its neighbours'. With rounds of 200 ms, a pulse may be 100 ms older when a pause begins,
and be read 100 ms later. The first comes out of the margin against eviction, and the second out of the 2 s. The gap that counts as a pause, and the age that calls for a proxy, are 200 ms themselves. This is arithmetic, and nothing was built.

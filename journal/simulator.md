# The simulator

**Decision.** Only cores, memory, cards and switches are modelled. The protocol is the real one, and a sample of real numbers is checked against MPFR.

The question is how long 2.4 million steps take on 8,192 ranks, and why. The links-only sketch behind the first design could not answer it:
it had its own copy of the schedule, no cores and no backpressure. Every step time below is modelled, on `machines/karsvik.toml`. CPU times
are from a 32-core virtual machine (AMD EPYC) that other work kept at a load of 40 to 200, so they are noisy and on the high side.

## What is real and what is modelled

Each node runs the real `Participant`, `Pacer`, `FoldBoard` and planner, and with faults each rank runs the real `Supervisor`. What
`src/runtime` does around them is modelled (`Crew`, `Engine`, `Workbench`), since that code is made of threads, atomics and mapped memory.
So the order in which a waiting rank looks for work, the spin times and the patience before an early fold exist twice, and must be changed
in both places. (They drifted, and are now shared: [one-engine.md](one-engine.md).)

The first run showed why cores had to be in it. With pieces of 128 KiB each node owns one piece, so its row's 32 partials meet in one job on
one core: 626 us of a 1,124 us exposed time with the prototype's kernel costs, and still 282 of 806 with the measured ones. With pieces of
16 KiB the exposed time is 332 us. Folding a node's own eight inputs takes 2,050 us of core time, 256 us on each of eight cores, which is
more than the vector's 170 us on the wire. The sketch had neither.

## The fabric: trains of packets

- *Flows that share bandwidth* are the cheapest, but have no queues, and queues are what pacing is about. Not built.
- *Packets* are 2.4 million a step at 8,192 ranks, before hops.
- *Trains* of a few packets, cut through, were chosen. Control messages still leave a card at the next packet.

The `karsvik` workload on 2,048 ranks, with a burst every 5 ms on each link and pieces of 32 KiB, 8 steps:

| packets a train | mean step, us | p99 wait of control messages, us | events a step | CPU, s |
|---|---|---|---|---|
| 1 | 1,579.4 | 6.5 | 1,066,000 | 2.8 |
| **4** | 1,574.0 | 6.5 | 603,000 | 1.3 |
| 16 | 1,571.9 | 6.7 | 536,000 | 1.2 |

Four is 0.3% from packets at half the cost, and `--train-packets 1` is there for a check. Three more savings rest on the machine file's own
assumptions. Traffic is spread evenly over the spines, so a leaf's uplinks are one fast port. A receiver never pauses its switch, so the last
port needs no events, only the time at which it will be empty. And a burst is a fluid.

That fluid must queue in the port. Treating a burst as a slower link gives the same throughput, but a full 512 KiB port would then delay
a control message by 52 us, where a FIFO shared with the other traffic delays it by 21.

## Values: a checksum for all, real numbers for a few

Real vectors would be 32 GiB a step. Every payload carries a sum of hashes of the inputs in it, which catches a lost, doubled or misplaced
contribution in any piece. Twelve elements of each operation are real and go through the real kernels, against MPFR. At first they were the
leading elements of a few pieces. That made the digest of the results depend on the piece size, which is wrong for a library that chooses
its pieces as it runs, so they are now evenly spaced over the operation.

## The breakdown is the critical path

Milestones (last fold, last sum, last delivery) say little about a pipeline, in which all of them come near the end. But an event that
waits for several things is scheduled by the last of them, so if each event remembers its cause, the chain behind the step's last event is
the critical path. That is 16 bytes for each leg, freed every step. Its limit: it names what the step waited for, not what would be won
by removing it, since another path may be just behind.

## Speed

An event costs 0.25 us with 4 nodes and up to 1 us with 1,024, and the profile is flat: each event finds its node out of cache.
CPU seconds, three runs of each side by side:

| change | pieces of 128 KiB | pieces of 16 KiB |
|---|---|---|
| one global order ("sim: nodes that drive the protocol, and latecomer sim", 02f0883) | 5.4, 5.5, 6.0 (5 steps) | 6.6, 7.6, 12.0 (2 steps) |
| **each node runs 1.5 us of its events in one go** (2603ef7) | 3.0, 4.0, 4.4 | 6.3, 7.9, 8.2 |
| the same, at a later hour and load | 2.8, 3.1, 3.1 (4 steps) | 5.2, 5.2, 5.9 (2 steps) |
| **heap on huge pages** (774bf0b) | 2.1, 2.4, 2.7 | 4.2, 4.5, 4.6 |
| and prefetching the next node's objects (a ten-line trial, not committed) | 2.9, 3.2, 3.3 | 4.4, 5.0, 5.3 |

I expected the windows to give a factor of two or three. They gave a third with large pieces (together with asking the participant for jobs
only after it has heard something, which is in the same commit), and nothing that shows above the noise with small ones, where each event
also touches a message that is new. Their price in the model is that a sender learns one latency late that a payload has left, which an
RDMA card, waiting for its acknowledgement, does too. Prefetching lost. Threads within a run were not tried: sweeps already fill the cores. (They came later:
[parallel-simulator.md](parallel-simulator.md).)

| ranks | pieces | events a step | CPU a step, s | peak memory, MB | estimated, MB |
|---|---|---|---|---|---|
| 1,024 | 128 KiB | 170,000 | 0.03 | 37 | 50 |
| 8,192 | 128 KiB | 1,384,000 | 0.46 | 158 | 169 |
| 8,192 | 16 KiB | 3,882,000 | 1.5 | 305 | 348 |
| 65,536 | 128 KiB | 11,109,000 | 6.7 | 1,067 | 1,122 |
| 1,048,576 | 8 bytes only | 4,551,000 | 4.2 | 3,026 | 3,703 |

Events are linear in ranks. Time is not quite: eight times the ranks take 14 times as long, as the state leaves the caches.

## Against closed forms

`tests/sim/closed_forms_test.cpp`: 2, 4, 16 and 64 nodes of one rank on one switch, with sums that cost nothing for each byte. A hop is a
latency and a message at each end, and w is the vector's time on a link.

| schedule | closed form | simulated, above it by |
|---|---|---|
| doubling, 8 bytes (latency 3 us) | log n hops | 1.0% |
| binomial, 8 bytes (latency 3 us) | 2 log n hops | 0.6% |
| doubling, 512 KiB in one piece | log n (w + hop) | 1.2 to 1.3% |
| binomial, 512 KiB in one piece | 2 log n (w + hop) | 0.2 to 0.7% |
| halving, 64 MiB | 2 w (n - 1) / n | 0.4 to 0.5% |
| grid, 4 MiB | 2 w (n - 1) / n + hop | 0.5% |

## Wrong guesses about the user's failures

I expected a rank 400 us late to add 400 us to the binomial tree whatever the order of calls. Overlapped and pipelined, it adds 11: the root
spends 1.7 ms receiving ten vectors, and does the others' first. With blocking calls it adds the full 400 only to a step that all ranks start
together and that has no halo (a test checks that); with the halo 358, and step after step 306 to 321.

The last gap is something a baseline has and the library has not. Without agreement, ranks leave a step at different times,
and whoever leaves late can be hidden by the next step's late rank. So a baseline can hide a receiver in a burst, while a commit waits
for it. That is why there are two floors, `floor_step_us` and `floor_in_bursts_us`.

# Where a send is most of a hop

**Decision, since overturned.** Nodes on one machine got an agreement by recursive doubling in datagrams, butterfly plans and a long lease. That took up to a third off short sums, but only between
emulated nodes over loopback, and they stayed behind MPI. It was deleted, with about 550 lines; 4f2490f is the last commit that has it.

This continues [short vectors](short-vectors.md), for nodes whose sends are *expensive*: the kernel delivers a message within the sender's call, so a send takes 5 to 9 us
and the way between two processes hardly more. In practice these are nodes on one machine. Other jobs get only four of the changes: the stamps, the seal, the later `MPI_Iprobe`, and who makes a short sum.

## The problem

With 16 ranks over loopback, short sums took 1.4, 2.0 and 2.9 times Open MPI's time on 2, 4 and 8 nodes, 256 bytes on 8 nodes had become a fifth slower than 2c9c718, and the shim cost
LAMMPS and CP2K 11 to 18%. `perf` showed nothing but spinning. What helped was one call's timeline on all nodes: the recorded paths, merged with the times of every `send`, `recv`
and `epoll_wait` from a preloaded wrapper. The trial figures below are from a machine that was also compiling, as medians of three to five alternated runs; they differ by 10% between series.

## Eight nodes often did not know that their sends were expensive

The timeline of 256 bytes showed the trees, with seven votes in a row from each witness, where we expected recursive doubling. A batch of messages was stamped at once and then written one
after another, so the last seemed to have been 40 us on its way. The round trip came out at 38 us instead of 14, five sends no longer outlasted it, and one node in doubt was enough to keep the trees,
which kept the estimate high. Each of the agreement's messages is now stamped as it is written, and a node that has found its sends expensive keeps that view until fifteen of them fit a round trip.
8 bytes on 8 nodes went from 107 us to 93. We take this for the lost fifth, but did not go back to that commit to prove it.

## No other topology is quicker over TCP

An agreed result needs every node to reach three witnesses, and each of them to reach every node. We tried the shapes in a bare program of 200-byte messages, on 8 cores:

| us | TCP | TCP, polling the awaited socket | UDP | UDP, polling it |
|---|--:|--:|--:|--:|
| recursive doubling once, as MPI does | 32 | 29 | 24 | 20 |
| **twice: reports, then votes** | 67 | 58 | 48 | 40 |
| all to one witness, a chain of three, a binomial tree | 74 | 69 | 43 | 35 |
| all to three witnesses, two of which tell the third, a binomial tree | 78 | 73 | 48 | 38 |
| all to one, who tells two, who swap and each tell half | 70 | 67 | 45 | 37 |

We had expected the gathers to win, since a receive costs a fifth of a send. But the second message in one direction without an answer makes `recv` send an acknowledgement, for 6 to 8 us.
The library's own doubling paid that too, whenever a partner was a pass ahead. No socket option turns it off.

We also looked for a way to let the last round of reports serve as the votes. A node that has heard from all may return success and then pause before anybody has heard from it, and recovery
could not tell that from a node that never had the result. It would take another quorum, and so other guarantees.

## The agreement goes in datagrams

The table says that the transport matters more than the shape, so the shape stayed, and with it the Spin models, which never assumed order or single delivery. A short message of the agreement
now goes as a datagram. The sender keeps a copy, which a receipt on the peer's next datagram drops. What is left after 20 ms goes over TCP (`net/datagram_copies`).

| 8 bytes, us | 4 nodes | 8 nodes |
|---|--:|--:|
| TCP | 61 | 82 |
| datagrams sealed by BLAKE2b (an earlier series, in which TCP took 58 and 93) | 54 | 82 |
| sealed by SipHash-2-4 | 50 | 67 |
| **and the socket asked before `epoll`** | 46 | 64 |
| Open MPI | 40 | 52 |

BLAKE2b took 1.3 us at each end of each hop, and at 512 bytes all of the gain. Above 1,300 bytes even SipHash costs what the acknowledgement does, so longer reports stay on TCP.

Three rules keep the faults as they were. The newest copy goes over TCP even if it has arrived, so a node whose TCP is cut is still reported in time. No datagram goes where the connection is down or relayed.
And a peer that has not confirmed 16 gets no more until their copies have gone. A fourth came from a test of memory: with the answers in datagrams, nothing acknowledged the long reports, and their
senders kept a megabyte of them. So after 8 KiB one answer takes the connection.

## Short vectors take a butterfly

In the grid an owner sends its result to seven nodes in a row, 60 us for the last. The baselines' recursive halving and doubling were there already, so a plan may now name one, with exact sums and the
commit as ever. Its partials are never truncated, since several nodes round the same piece.

| us | 8 KiB | 16 KiB | 32 KiB | 64 KiB | 128 KiB | 256 KiB |
|---|--:|--:|--:|--:|--:|--:|
| 8 nodes: the grid | 271 | 271 | 384 | 447 | 941 | 960 |
| doubling | **221** | **233** | 300 | 455 | 743 | 1,371 |
| one round of halving | 250 | 244 | **311** | **367** | 581 | 891 |
| two | 289 | 296 | 288 | 365 | **463** | **871** |
| three | 391 | 370 | 372 | 494 | 628 | 1,026 |

Bold is where the search starts (fewer than 8 nodes double up to 32 KiB), and it also tries the neighbours and the grid. It used to keep whatever it had begun with in its first six calls, before anybody knew that sends were expensive:
pieces of 4 KiB, for LAMMPS. It now starts again when that changes.

The engine makes the sums of one or two pieces itself, as soon as it has sent. Another rank needed 11 us for 32 KiB that the engine sums in 4, having just received it. That is about 5% of a call.

## In a real program, the engine's thread was in the way

Under CP2K an 8-byte sum took 109 us, where the benchmark's took 50. Nearly every call had a gap of 45 to 110 us on some node, and the engine's threads had been scheduled 37,000 times in 3,280 calls.
A compute phase outlasts the lease of 200 us, so the thread resumed, spun, slept, was woken by the next rank to enter, and had to be chased out again, each time on some rank's core.
With recursive doubling it has nothing to do there, since a node sends nothing before all its ranks have come. So the lease now lasts 10 ms, unless in the last 10 s the program has
started a request or summed 256 KiB. The shim's `MPI_Iprobe` also waits until the rank has been idle for 20 us.

| us from the last arrival to the last commit | CP2K, 8 bytes | CP2K, 32 KiB | LAMMPS, 38 KB |
|---|--:|--:|--:|
| before | 109 | 377 | 358 to 408 |
| the long lease | 77 | 338 | 255 to 263 |
| **and fewer probes** | 73 | 326 | 249 |

Spinning for 300 us before the first `sched_yield` changed nothing that we could measure.

## Where that leaves us

Real, on a 32-core virtual machine that ran nothing else, though its host did. 16 ranks, private buffers, agreed, TCP over loopback between nodes.

### Single sums

`benchmarks/loopback.py` at 4800564, which also has [several cores at the link](several-cores-at-the-link.md). Median us from the last arrival to the last return, in the median of four alternated runs.
Each MPI has the best of two to four tunings for each size. The late rank is 8 ms late. Bold misses its goal. [Raw](../benchmarks/results/loopback-sizes.jsonl).

| nodes | | 8 B | 64 B | 512 B | 4 KiB | 32 KiB | 256 KiB | 1 MiB | 4 MiB | one late |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | Latecomer | 2.6 | 3.5 | 5.0 | 12.6 | 31 | 144 | 599 | 2,895 | 2,405 |
| | its worst run | 2.6 | 3.5 | 5.5 | 13.3 | 32 | 173 | 628 | 3,072 | 2,689 |
| | Open MPI | 2.7 | 3.0 | 4.1 | 11.3 | 60 | 445 | 1,704 | 6,836 | 5,978 |
| | MPICH | 3.7 | 4.2 | 10.6 | 19.4 | 86 | 589 | 1,824 | 7,695 | 6,000 |
| | ours / the better | 0.96 | 1.14 | 1.22 | 1.11 | 0.51 | 0.32 | 0.35 | 0.42 | 0.40 |
| 2 | Latecomer | 33 | 33 | 35 | 62 | 146 | 447 | 1,168 | 4,174 | 4,566 |
| | its worst run | 38 | 43 | 44 | 79 | 170 | 486 | 1,183 | 4,221 | 4,815 |
| | Open MPI | 27 | 28 | 28 | 68 | 144 | 456 | 1,732 | 7,442 | 6,063 |
| | MPICH | 73 | 86 | 87 | 143 | 276 | 870 | 3,569 | 16,824 | 13,978 |
| | ours / the better | 1.25 | 1.19 | 1.26 | 0.92 | 1.02 | 0.98 | 0.67 | 0.56 | **0.75** |
| 4 | Latecomer | 57 | 59 | 63 | 103 | 231 | 742 | 1,539 | 5,782 | 5,396 |
| | its worst run | 60 | 68 | 71 | 117 | 251 | 860 | 1,554 | 5,824 | 5,664 |
| | Open MPI | 46 | 47 | 46 | 81 | 174 | 464 | 1,575 | 6,580 | 6,540 |
| | MPICH | 76 | 99 | 99 | 143 | 214 | 948 | 3,227 | 15,988 | 14,750 |
| | ours / the better | 1.22 | 1.25 | 1.36 | 1.27 | **1.33** | **1.60** | 0.98 | **0.88** | **0.82** |
| 8 | Latecomer | 86 | 94 | 100 | 164 | 322 | 926 | 2,229 | 8,446 | 6,850 |
| | its worst run | 106 | 124 | 153 | 203 | 362 | 1,172 | 2,281 | 8,766 | 7,492 |
| | Open MPI | 60 | 58 | 57 | 76 | 174 | 505 | 1,770 | 8,477 | 7,256 |
| | MPICH | 63 | 108 | 114 | 140 | 194 | 830 | 2,922 | 14,734 | 12,540 |
| | ours / the better | 1.43 | **1.62** | **1.76** | **2.16** | **1.85** | **1.83** | **1.26** | **1.00** | **0.94** |
| | the goal between nodes | 1.5 | 1.5 | 1.5 | 1.5 | 1.1 | 1 | 1 | 0.77 | 0.56 |

On one node the goals are 1.2 at 8 bytes, and 0.56 and 0.40 at 4 MiB; the last is only just reached (2.49 times faster). With 4 ranks there, 8 bytes took 1.18, 1.50, 1.60 and 1.74 us
against Open MPI's 1.10, 1.15, 1.34 and 1.59, which is 1.24 times. We did not work on that.

Three alternated runs of the commit before this work (b927777) and of the work alone, on such a machine, show what it gained:

| nodes | | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB |
|--:|---|--:|--:|--:|--:|--:|
| 2 | before | 30, 34, 45 | 43, 51, 55 | 52, 66, 86 | 141, 146, 182 | 422, 467, 529 |
| | after | 30, 33, 39 | 39, 39, 50 | 65, 68, 88 | 153, 160, 179 | 427, 473, 536 |
| 4 | before | 66, 91, 106 | 81, 84, 106 | 97, 115, 131 | 246, 260, 302 | 723, 729, 870 |
| | after | 48, 62, 64 | 60, 63, 78 | 93, 97, 120 | 188, 233, 250 | 667, 685, 715 |
| 8 | before | 94, 124, 159 | 108, 148, 150 | 137, 178, 204 | 384, 387, 432 | 990, 999, 1,022 |
| | after | 84, 87, 96 | 89, 101, 117 | 138, 146, 189 | 289, 330, 357 | 833, 923, 975 |

Two nodes gained nothing that we can show, nor did 4 KiB, whose reports stay on TCP.

**The misses.** On 8 nodes the agreement's six hops take 75 to 85 us by themselves, where all of MPI's call takes 60. From 4 KiB they follow a data phase about as long as MPI's: at 32 KiB the misses on 4 and 8 nodes are 57 and 148 us.
At 256 KiB a node's sends, receives and sums also wait for each other on one or two cores, where every MPI rank has its own. Waiting ranks could post the agreement's datagrams side by side, so that it took two hops.
By arithmetic that saves 20 us on 4 nodes and 10 on 8. It was not built.

### Programs

`benchmarks/programs.py` at 5bb8658, on Open MPI with its own choice of algorithms. Seconds: the median run and the range. The change is over pairs of runs in turn, as the median, and as the mean with two standard errors.
[Raw](../benchmarks/results/programs.jsonl).

| program | nodes | pairs | plain | with the shim | median | mean |
|---|--:|--:|--:|--:|--:|--:|
| lammps-rigid | 1 | 8 | 1.60 (1.54 - 1.66) | 1.33 (1.25 - 1.39) | -18% | -17 ± 2% |
| lammps-rigid | 4 | 8 | 3.10 (2.64 - 3.23) | 3.40 (2.99 - 3.55) | +10% | +9 ± 4% |
| lammps-rigid-3x3x3 | 1 | 8 | 2.80 (2.37 - 3.04) | 2.58 (2.31 - 2.98) | -7% | -5 ± 9% |
| lammps-rigid-3x3x3 | 4 | 8 | 3.03 (2.63 - 3.29) | 2.95 (2.83 - 3.06) | -4% | -2 ± 6% |
| lammps-ewald | 1 | 8 | 0.86 (0.81 - 0.90) | 0.85 (0.79 - 0.94) | -0% | -1 ± 4% |
| lammps-ewald | 4 | 16 | 1.07 (0.99 - 1.21) | 1.15 (1.02 - 1.33) | +7% | +8 ± 2% |
| cp2k-water | 1 | 8 | 0.83 (0.82 - 1.09) | 0.91 (0.74 - 0.98) | +1% | -0 ± 8% |
| cp2k-water | 4 | 16 | 1.20 (1.07 - 1.47) | 1.29 (1.07 - 1.49) | +2% | +5 ± 7% |
| espresso-silicon | 1 | 8 | 2.84 (2.77 - 3.01) | 2.89 (2.35 - 3.07) | +2% | +0 ± 5% |
| espresso-silicon | 4 | 8 | 5.25 (4.63 - 5.81) | 5.62 (4.83 - 5.90) | +5% | +6 ± 4% |

**"None more than 5% slower" holds on one node, as far as these runs can tell, and is missed on four:** by both small LAMMPS inputs, and perhaps by Quantum ESPRESSO. CP2K's runs vary too much to say. The large rigid bodies
were to gain 5%, and gain 4 within a noise of 6. A LAMMPS step has one or two sums, and each ends with the agreement's four hops, on caches that the step has emptied: 70 to 100 us of a step of 800.
We did not profile Quantum ESPRESSO on four nodes. After each vector the plan search also takes about 10 us before the last votes leave, which could be put off until the node next waits.

## Modelled: joining at the root with few pieces

`benchmarks/modelled.py run short`: exposed us at 8,192 ranks with one late ([raw](../benchmarks/results/modelled-short.csv)). The goals are 15 us behind fixed when agreed, and 3 with local completion.

| bytes | 8 | 264 | 1,024 | 3,584 | 4,096 | 16,384 | 65,536 | 262,144 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| agreed | 14 | 14 | 15 | 16 | **47** | **49** | **53** | 69 |
| local completion | 14 | 14 | 15 | 16 | **27** | 30 | 31 | 47 |
| fixed | 17 | 17 | 18 | 22 | 22 | 29 | 33 | 63 |

At 8,192 ranks, 4 to 64 KiB stay 20 to 25 us behind the best fixed schedule: the data takes 27 to 31 us, and the commit 20 more. Trials, none committed:

| exposed us, one rank late | 4 KiB | 16 KiB | 64 KiB |
|---|--:|--:|--:|
| as it is | 47.5 | 49.0 | 53.2 |
| two levels of 32 for the data | | 51.8 | |
| radix 32 for the reports | | 54.1 | |
| a piece for every owner, and a late node sends straight to the roots | 47.5 | 47.1 | 48.4 |
| the goal | 37.7 | 44.2 | 48.5 |

The last trial is a change of one line. But the same 16 roots would in time be connected to every node, and each newly late node would first have to dial them, which the simulator does not charge for.
Only letting these sizes ride on the commit would remove the step, and [that needs a verdict of several datagrams](short-vectors.md#how-much-can-ride).

# Where a send is most of a hop

This continues [short vectors](short-vectors.md), for nodes whose sends are *expensive*: the kernel delivers a message within the sender's call, so a send takes 5 to 9 us
and the way between two processes hardly more. In practice these are nodes on one machine. Nothing here changes a job on a tunnel or on the modelled fabric, except who makes a short sum.

## The problem

With 16 ranks over loopback, short sums took 1.4, 2.0 and 2.9 times Open MPI's time on 2, 4 and 8 nodes, 256 bytes on 8 nodes had become a fifth slower than 2c9c718, and the shim cost
LAMMPS and CP2K 11 to 18%. `perf` showed nothing but spinning. What helped was one call's timeline on all nodes: the recorded paths, merged with the times of every `send`, `recv`
and `epoll_wait` from a preloaded wrapper. The trial figures below are from a machine that was also compiling, as medians of three to five alternated runs; they differ by 10% between sessions.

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
| datagrams sealed by BLAKE2b (an earlier session, in which TCP took 58 and 93) | 54 | 82 |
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

Bold is where the search starts, and it also tries the neighbours and the grid. It used to keep whatever it had begun with in its first six calls, before anybody knew that sends were expensive:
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

## Modelled: joining at the root with few pieces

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

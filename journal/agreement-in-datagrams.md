# How quick can a short sum between nodes be?

**Decision.** Over TCP, the agreement's messages go as datagrams while they are frequent, and its radix follows the measured cost of a send. Its logic is unchanged, and so is `models/commit.pml`, which has no messages.
This brings back one part of [a mode that was deleted](expensive-sends.md), for every network and without a switch.

## The problem

Eight bytes took two to three times as long as under MPI. The [tracer](reusing-a-step.md) showed where, for a witness among four nodes over loopback, in us a call:

| `sendmsg` | `recv` | `epoll_wait` | all our own code |
|--:|--:|--:|--:|
| 23, in four calls | 4.3 | 4.8, mostly waiting | about 6 |

We had guessed at hand-offs between ranks. But it is the kernel, so the choices are cheaper sends, and fewer of them in a row. Among eight nodes a witness made nine, and the longest chain had ten.

## The trials

A quiet EPYC, 8 ranks on 8 cores, private buffers. Median us from the last arrival to the last return, of 3,000 calls, in three rounds in turn. The host starved the second.
The switches are in 46c1f8bc and a65dbc99.

| | 2 nodes | 4 | 8 |
|---|---|---|---|
| Open MPI 4 | 30, 32, 33 | 51, 55, 59 | 68, 68, 71 |
| MPICH | 41, 48, 46 | 42, 45, 48 | 44, 47, 49 |
| before (bd60f02c) | 41, 43, 45 | 74, 78, 95 | 132, 152, 104 |
| [nothing allocated](reusing-a-step.md) | 30, 40, 32 | 74, 67, 82 | 94, 140, 98 |
| **and datagrams** | 21, 29, 21 | 47, 66, 41 | 76, 109, 75 |
| and the socket asked before `epoll`, for one datagram | 22, 20, 22 | 52, 61, 57 | 76, 104, 98 |
| the same, for all that have come | 22, 22, 28 | 46, 43, 55 | 86, 73, 90 |

The next rows all ask the socket for one datagram first.

| | 2 nodes | 4 | 8 |
|---|---|---|---|
| **radix 2** | 22, 20, 23 | 47, 45, 59 | 61, 84, 63 |
| radix 3 | 22, 37, 26 | 46, 68, 70 | 68, 98, 86 |
| witnesses vote to each other, and each tells a third of the nodes | 21, 39, 23 | 51, 80, 52 | 77, 106, 81 |
| each also gathers that third | 21, 26, 22 | 50, 49, 51 | 62, 67, 59 |

Asking the socket first had gained 4 us in the old mode, and gains nothing now. The last shape is as good as radix 2, which needs no new code.

## Datagrams

[`DatagramCopies`](../src/net/datagram_copies.hpp) keeps a copy of each, and sends what has not been confirmed over TCP within 20 ms. The agreement always took messages twice and in any order.
The newest is sent again even if it has arrived, so a cut of TCP alone is found as before, at most 20 ms later. Two rules are new, because it now runs on every network:

- **Only a peer that gets more than eight in 20 ms gets datagrams.** Otherwise a job with steps of 20 ms would send every message twice, and wake engines while ranks compute.
- **A peer that confirms none rests,** for twice as long each time. Behind a filter for that one port, each blocking call would otherwise wait 20 ms. A datagram from the peer ends the rest, or two that rest in turn would never confirm each other.

Messages that would queue behind payloads stay on TCP. So does one answer after each 8 KiB that has come by the connection. We had left that old rule out,
and `Resources.NothingGrowsWithTheSteps` failed again: nothing acknowledged the long reports, so their senders kept up to a megabyte of them.

## The radix

It was 6 on every socket network but a tunnel. The engine already read the clock around each of these sends, so it now keeps their median. Half the round trip, divided by that, rides on the reports, and the largest becomes the radix, from 2 to 6,
once 32 commits in a row have brought it. In the models of `tcp-100g` and `tcp-10g`, 6 is still best, and the choice comes within 2% of its time. Where ranks share cores nothing is measured: a hop there waits for a core, which the least round trip leaves out.

## Where that leaves us

As above, with 2,000 calls, on another and less steady host. Sixteen nodes have 16 ranks. The two builds also differ in much else.

| | 2 nodes | 4 | 8 | 16 | 8, one rank 200 us late |
|---|---|---|---|---|---|
| 71690abc | 40, 55, 54 | 66, 110, 52 | 106, 171, 116 | 235, 398, 252 | 151, 188, 193 |
| **7b34be6a** | 33, 21, 28 | 43, 57, 74 | 71, 95, 92 | 103, 137, 136 | 105, 150, 123 |
| with radix 6 | 23, 38, 35 | 43, 71, 62 | 73, 124, 122 | 127, 200, 208 | 120, 179, 192 |
| without straight reports | 36, 43, 40 | 76, 76, 76 | 104, 97, 106 | 138, 140, 151 | 137, 155, 167 |
| Open MPI 4 | 31, 32, 36 | 55, 52, 68 | 74, 78, 73 | 100, 139, 128 | 53, 87, 81 |
| MPICH | 35, 51, 58 | 35, 50, 51 | 34, 52, 56 | 47, 76, 72 | 36, 52, 52 |

Two nodes run the same code in three of those rows, which shows the noise. The goal of 1.2 times the best MPI is met on two nodes, is within the noise on four, and is missed on eight, at 1.8 times.
With 16 ranks on four cores, 16 nodes take 930, 1,307 and 1,061 us where they took 986, 1,383 and 1,173. The rule of 8 KiB came after these runs.

## On a card, no other tree is quicker

Modelled: `karsvik`, 8,192 ranks, one step, with a table in which a control message costs 0.3 us to send and 0.5 to receive, besides the machine's 0.25. Microseconds after the last result has landed:

| radix down | 4 | 6 | 8 | 12 | 6 | 6 | 6 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| radix up (dfb90d7d) | 4 | 6 | 8 | 12 | 16 | 24 | 48 | 32 |
| the first vote | 19.3 | 23.0 | 20.4 | 19.3 | 30.6 | 34.6 | 47.5 | 31.6 |
| the mean rank returns | 39.3 | 42.5 | 40.0 | 39.2 | 51.8 | 54.7 | 67.8 | 54.3 |

We had expected a wide tree for the reports to save two hops. But 365 nodes get their last result within 20 us, so reports come in a burst, and queue at the witnesses. The floor of 14 us supposes that one node is last alone.
The way down takes 17.6 us, which is LogP's bound for those costs. So what is left can come only from cheaper messages.

Eight bytes alone, in exposed us, show when to move from radix 4. It stays until a send costs under about 0.5 us.

| a send, a receive | radix 3 | 4 | 5 | 6 | 8 | 12 |
|---|--:|--:|--:|--:|--:|--:|
| 2.5, 6.6 | 259 | 266 | 281 | 305 | 348 | 428 |
| 0.8, 1.3 | 87 | 84 | 85 | 88 | 99 | 121 |
| 0.3, 0.5 | 57 | 52 | 51 | 50 | 53 | 64 |

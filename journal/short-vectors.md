# Short vectors between nodes

**Decision.** A result of up to 1 KiB, or 4 KiB with large packets, rides on the agreement, which saves a round.

[Later work](expensive-sends.md) has newer figures for loopback.

## The problem

Real programs sum a few hundred bytes to a few hundred kilobytes. At 264 bytes our time doubled: the value no longer rode on the commit, so it went to a
root and back, and only then did the reports and votes begin. On loopback that was three times Open MPI's time, and modelled at 8,192 ranks 48 us
against 19.

No schedule for the data can mend that. A node may acknowledge only a result that it holds, so the commit always comes after the data, and takes as long
as a whole 8-byte allreduce. An all-to-all exchange would save one hop of four among two or three nodes, and nothing among more. The only way to save
the round is to let more ride on the commit.

## How much can ride

A node that has contributed may miss the commit, so recovery's verdict must bring it the result. The verdict is gossiped in datagrams, and a paused rank
finds it in its socket's buffer. Longer datagrams could weaken promise 4 in three ways: some networks drop fragments, a fragmented datagram is lost more
often, and a buffer holds fewer.

| option | |
|---|---|
| 1 KiB everywhere | Needs no change in recovery, whose window was that large already. Misses LAMMPS's 3.7 KB. |
| 4 KiB everywhere | 20,000 seeded faults with packets of 1,400 bytes break no promise, but 1,772 leave a rank in doubt where 1,498 did. And that model has no firewall. |
| The result in datagrams of its own, after the verdict | Any size. But a second protocol, which must finish before the survivors exit. Not built. |
| **What fits one packet, from 1 to 4 KiB** | Each process reports its MTU and its socket's buffer at start-up, and the least counts. |

We stopped at 4 KiB even where packets are larger. With 60,000-byte packets on links capped at 50 Mbit/s, one round of gossip among 32 nodes would take
160 ms at 32 KiB, by arithmetic, and we could not test that.

A window holds one long result at most, and 64 bytes beside it, so that a scalar and a short vector still overlap. The Spin model has that rule, and fails
without it. **The price** is that many requests of 1 to 4 KiB in flight are now agreed one after another, where as vectors they overlapped.

Only the first witness's vote carries the result. In a broadcast the nodes that have only zeros send nothing.

The simulator had never charged the engine for adding small values. It does now.

## Modelled

Exposed us at 8,192 ranks on `karsvik.toml`, whose packets let 3,584 bytes ride. One rank is late, and each step also has a scalar, which
[shares the commit](commit-trees.md#merging-the-messages-of-operations-that-are-issued-together). Fixed is the best of doubling, halving and the grid, each with two sizes of piece.

| bytes | 8 | 264 | 1,024 | 3,584 | 4,096 | 16,384 | 65,536 | 262,144 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| before (2c9c718) | 20.6 | 47.7 | 48.9 | | 51.6 | 60.3 | 54.8 | 71.7 |
| agreed | 14.8 | 14.9 | 15.3 | 16.3 | **47.6** | **49.7** | **53.6** | 68.4 |
| local completion | 14.8 | 14.9 | 15.3 | 16.3 | **27.4** | 28.0 | 32.8 | 45.6 |
| fixed | 18.3 | 18.7 | 20.6 | 24.6 | 22.7 | 29.2 | 33.5 | 63.8 |

We wanted to be within 15 us of fixed when agreed, and 3 with local completion, with no step. The bold figures miss that, and the step has only moved. The data is about as quick as
a fixed schedule's, and the commit that follows takes 20 us, since all reports come at once. A root that is not also a witness changed that by under 1 us (not committed). By arithmetic,
riding would be quicker up to about 40 KB, so the way to a smooth curve is the third option above.

## On loopback, a send is the hop

We expected to find hand-offs and allocations. But a bare C program that exchanges 200 bytes over loopback needs 7.5 us for each `send`, which runs the receiver's half of TCP too, and 11 for the whole
hop. UDP needs 5.7, before our seal. Three reports and three votes in a row are then 60 us, and that was most of our time. Trees that spend sends to save hops are the wrong shape there.

| for 4 and 8 nodes, by arithmetic | us | |
|---|---|---|
| every node to three witnesses, and their votes to every node | 60, 100 | as it was |
| all to one witness, a chain of three, and a binomial tree | 59, 78 | |
| all to two witnesses, of which one tells the third | 48, 67 | |
| **recursive doubling of the reports, and then of the votes** | 44, 66 | built: `pairwise_agreement` |

The safety argument is the same: a witness votes when it has every node's acknowledgement, and a node commits when it has every vote. On InfiniBand or through a tunnel the extra hops would cost far more than the
sends, so every 17th control message is timed. If on every node five sends outlast a round trip, the commit says so, and all change over a window later. In practice that means nodes on one machine:
containers, and our own tests. **An agreed result takes twice the rounds of MPI's recursive doubling,** so where rounds are all that counts, twice MPI's time is the floor.

The arithmetic flattered it. With 16 ranks on a quiet machine a round takes about 19 us, for Open MPI too, since each waits for the slower of two nodes. In one build with a switch, 256 bytes took 68, 72 and 87 us on four nodes against the trees'
96, 97 and 104, but 134, 152 and 154 on eight against 133, 159 and 180, which is no gain that we can show.

### The thread that looked in every 200 us

With one rank on each of four nodes and four cores, doubling was at first no quicker than the trees: 80 to 100 us, where four hops should take 45. The recorded paths showed one node or another standing still for 30 to 50 us.
While a rank drives the engine, its thread woke every 200 us to see whether the rank was still there. That takes the rank's core, and every other node waits for it.

| real, a busy machine, median us | 4 nodes, 4 cores | 2 nodes, 4 cores |
|---|--:|--:|
| a look every 200 us | 79 to 81 | 21 to 33 |
| never (a trial) | 49 to 51 | 21 |
| a timer that the rank puts off every 100 us | 81 to 84 | 36 to 44 |
| **a look after an eighth of the time that ranks have been driving, 2 ms at most** | 61 | 33 |

The timer ("experiment: the engine's thread sleeps on a timer that the driving rank puts off") would have kept the lease exact, but setting one takes 6 us in this virtual machine. The price of what we kept
is that after a long run of calls the thread may resume up to 2 ms late. That delays work ahead of a late rank, or a request that is left in flight. The simulator does not model it.

### Long pieces

The search for a plan started from the round trip, which on loopback is short, and so cut 1 MiB into pieces of 16 KiB. But that round trip is all sends. Where they are dear it now starts with pieces of 32 to 256 KiB. On four cores
that took 10 to 30% off most sizes from 16 KiB to 1 MiB between two nodes, and about 15% from 16 to 64 KiB among four; above that the runs differed more than the builds. Rows of 2 or 4 were no better.

## Real

`benchmarks/loopback.py` on a quiet 32-core virtual machine: 16 ranks, private buffers, agreed, nobody late. Median us from the last arrival to the last return, for three runs alternated with 2c9c718.
Open MPI uses shared memory within a node, and has the better of two algorithms for each size. MPICH was slower than it throughout.

| nodes | | 256 B | 1 KiB | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 2 | 2c9c718 | 30, 30, 40 | 64, 78, 90 | 71, 72, 95 | 122, 127, 161 | 397, 418, 515 | 1,279, 1,305, 1,416 |
| | be024b2 | 30, 33, 46 | 34, 37, 50 | 46, 49, 68 | 113, 121, 159 | 350, 443, 517 | 1,103, 1,256, 1,537 |
| | Open MPI | 20, 24, 28 | 27, 27, 29 | 56, 69, 73 | 125, 131, 136 | 401, 439, 460 | 1,448, 1,669, 1,794 |
| 4 | 2c9c718 | 72, 82, 85 | 133, 137, 157 | 140, 147, 157 | 222, 244, 257 | 615, 693, 729 | 1,608, 1,771, 2,035 |
| | be024b2 | 71, 74, 85 | 60, 73, 91 | 74, 89, 112 | 235, 244, 270 | 583, 764, 778 | 1,785, 2,129, 2,247 |
| | Open MPI | 36, 37, 45 | 36, 39, 40 | 63, 70, 71 | 150, 155, 164 | 404, 446, 463 | 1,740, 1,847, 1,942 |
| 8 | 2c9c718 | 113, 125, 132 | 225, 240, 251 | 250, 278, 292 | 286, 312, 483 | 826, 947, 1,032 | 2,091, 2,715, 2,928 |
| | be024b2 | 145, 153, 155 | 150, 159, 176 | 196, 204, 225 | 336, 361, 407 | 856, 931, 1,023 | 2,599, 2,604, 2,741 |
| | Open MPI | 55, 58, 61 | 53, 54, 57 | 71, 73, 75 | 160, 170, 175 | 564, 623, 632 | 1,981, 2,083, 2,211 |

The goals were 1.5 times MPI's time up to 4 KiB, 1.1 by 32 KiB, and no slower from 256 KiB. Two nodes meet them, within the noise. **Four and eight do not:** 1.3 to 2.0 and 2.6 to 2.9 up to 4 KiB, 1.6 and 2.1 at 32 KiB, and 1.15 to 1.7 above.
Beyond 4 KiB nothing has gained, and 256 bytes on eight nodes and 1 MiB on four are a fifth slower than they were. Much else has changed between these commits, checksums included, and we have not found the cause. What remains is the count of sends in a row on one core: an MPI spreads a node's sends over all its ranks,
and needs no commit. Waiting ranks that send on sockets of their own are the next step, and were not built.

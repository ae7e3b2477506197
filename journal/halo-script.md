# The halo as a script

**Decision.** In every halo, each rank sends one *parcel* to each of its peers, on its own sockets, and the usual empty agreement follows. Its parcels for several ranks of one node [go as one crate](all-to-alls.md#crates). The code is in
[`exchange_script.hpp`](../src/script/exchange_script.hpp) and [`shm/exchange.hpp`](../src/shm/exchange.hpp). **On 32 ranks an agreed halo takes about half of the engine's time, on lone ranks it can be slower, and it still misses
both targets:** 1.5 times MPI's time when agreed, and MPI's time with local completion. The sections up to [Faults](#faults) are from when it was behind `LATECOMER_SCRIPTS=halo`.

## The problem

A halo took two to five times MPI's time. One engine read every local rank's lists and made all system calls for the node. It was also the last part of the step without a script.
But a node's table cannot be worked out beforehand here: only a rank knows its lists, and it must send without waiting for the node's others.

## Options

These were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose script? | One rank's, on a private board, played by its process's usual player. Early, double, damaged and foreign messages then need no new code. | The node's. Its rows depend on ranks that have not come. |
| What is a message? | All blocks for one rank, after the sender's two lists. Lengths travel, so a receiver may give a capacity. | A block each, or a bundle for each node. The first doubles the messages of a small periodic box, and the second waits for other ranks. |
| How does a mismatch between nodes show? | Peers exchange parcels both ways, even empty ones, and a stranger gets an answer. So the rank that lists too much finds out itself, before its node acknowledges. | The engine's three rules: a check at the receiver, a question after a stall, and a balance in the agreement. They spare a one-way shift its empty message, but need a clock and a vote that can refuse. |
| And within a node? | The later of two peers compares, and a balance in the slot covers one that does not list the other. | Each rank for itself. One that has gone back to computing would hold up a single node, which has no engine's thread. |
| A single node's agreement? | The posts of small calls. | The agreement's script. It took about 8 us for 1 KiB on three ranks, where the engine took 5.7 and the posts are level with that (rough). |

A parcel of up to 4 KiB travels as the agreement's messages do, in a datagram that its sender repeats as a frame after a standstill. A longer one is a frame's body.

**Putting off the agreement.** It costs more than a short halo. Without a spare core, that comes out of the ranks' time even under local completion. So a rank that only starts halos and waits
locally does not finish them, and keeps its engine's thread away for 1 ms. Their reports leave together once somebody waits for a commit, or the thread wakes, within about 3 ms.

## Results

[`halos.c`](../benchmarks/interfaces/halos.c) on an idle virtual EPYC of 32 cores, over loopback, a rank on each core in use. The figure is the us that a call adds to a step with 200 us of compute:
the median of three runs in turn, and their range. Lone ranks form a ring, and the others a box with six blocks. Every block was checked, and none was wrong.
MPI is Open MPI 4.1 with its defaults, in the same job as the scripts. Local completion confirms each call four steps later.

| nodes x ranks | KiB | MPI | 90f3ae10, agreed | scripts, agreed | / MPI | 90f3ae10, local | scripts, local | / MPI |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 4x1 | 1 | 33 (28-38) | 191 (183-213) | 77 (67-80) | 2.3 | 147 (122-158) | 46 (43-62) | 1.4 |
| | 16 | 40 (37-52) | 173 (165-254) | 142 (128-156) | 3.5 | 126 (125-205) | 91 (77-95) | 2.2 |
| | 256 | 305 (291-330) | 556 (521-649) | 526 (502-590) | 1.7 | 478 (403-566) | 520 (501-559) | 1.7 |
| 4x8 | 1 | 59 (48-104) | 202 (190-359) | 107 (104-146) | 1.8 | 198 (195-281) | 147 (130-212) | 2.5 |
| | 16 | 108 (107-128) | 446 (428-539) | 251 (236-266) | 2.3 | 377 (370-518) | 231 (220-270) | 2.1 |
| | 256 | 1,076 (1,046-1,080) | 4,287 (4,233-5,119) | 2,325 (2,322-2,633) | 2.2 | 3,525 (3,428-4,148) | 2,563 (2,540-2,571) | 2.4 |
| 8x4 | 1 | 76 (70-101) | 283 (271-342) | 155 (127-165) | 2.0 | 274 (274-299) | 184 (169-220) | 2.4 |
| | 16 | 124 (118-150) | 575 (550-621) | 316 (292-347) | 2.5 | 445 (444-506) | 292 (269-294) | 2.4 |
| 1x8 | 1 | 9 (8-16) | 14 (10-17) | 11 (11-23) | 1.2 | 14 (11-16) | 11 (11-12) | 1.2 |
| | 16 | 42 (40-54) | 32 (32-38) | 42 (36-46) | 1.0 | 31 (30-36) | 38 (32-38) | 0.9 |
| | 256 | 255 (251-284) | 376 (366-383) | 491 (470-667) | 1.9 | 354 (337-357) | 456 (448-602) | 1.8 |

Back to back on 4x1, one of three runs took 2,570 us for 256 KiB, where the others took 520. Its cause is not known.

| 1 KiB, one change at a time | 4x1, agreed | 4x1, local | 4x8, agreed | 4x8, local |
|---|--:|--:|--:|--:|
| none | 77 | 46 | 107 | 147 |
| frames for the parcels, which also turns the agreement to frames | 152 (130-171) | 74 (70-86) | 246 (217-270) | 194 (184-229) |
| nothing is put off | 90 (71-97) | 96 (85-110) | 125 (115-145) | 118 (116-153) |
| the engine's halo, in the same build | | | 264 (252-288) | 208 (201-233) |

Putting off cannot change the agreed figures, so those show the noise. It halves the local time of lone ranks, and **loses** on nodes of eight.

**The floor.** An agreed halo is the exchange and then an agreement, whose reports cannot leave before the blocks have come. On 4x1 the first costs MPI 33 us, and the second costs us about 30 more.
So 1.5 times MPI's time is out of reach for short blocks, unless the agreement is shared. The 50 us that 16 KiB loses to MPI under local completion have a flat profile.

**Two later changes.** Blocks are now padded to 16 bytes, since we suspected loads across cache lines on one node. And a rank that has waited for an earlier commit no longer wakes its thread for the later ones.
Their three runs (3ac5834b) met a busy host, on which MPI's own figures on 32 ranks varied fiftyfold, so **whether putting off still loses on nodes of eight is open.** On 1x8, 256 KiB took 436, 755 and 510 us,
and the engine in the same runs 492, 620 and 643. On 4x1, local completion of 16 KiB took 98 to 126 us, and 384 to 437 with nothing put off.
Back to back, 256 KiB was again slow in one run of three, with 6,350 us. That lasts for the whole job, so we suspect the pacer.

## The butterfly

It is a builder too now ([`butterfly_script.cpp`](../src/script/butterfly_script.cpp)), under `LATECOMER_SCRIPTS=long`, wherever the selector chose the old one. Each rank takes a piece of 8 KiB or more; no other size was tried.
These are blocking sums, timed likewise. The two last columns have `LATECOMER_PACING=off`, so that all ranks send. The selector keeps the grid for 256 KiB on over two nodes, so those rows differ only by noise.

| nodes x ranks | KiB | MPI | 90f3ae10 | grid | butterfly | grid, all send | butterfly, all send |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4x8 | 32 | 241 | 323 (270-338) | 483 (373-605) | 299 (274-305) | 440 (405-451) | 236 (212-249) |
| | 256 | 669 | 766 (639-793) | 1,008 (842-1,077) | 969 (957-996) | 743 (705-755) | 748 (681-804) |
| 8x4 | 32 | 233 | 383 (376-439) | 732 (640-808) | 377 (365-386) | 575 (540-580) | 329 (328-335) |
| | 256 | 611 | 976 (934-1,079) | 1,167 (1,143-1,189) | 1,043 (1,030-1,187) | 991 (931-1,007) | 998 (928-1,055) |
| 2x4 | 32 | 98 | 99 (94-125) | 224 (195-259) | 120 (112-165) | 220 (189-224) | 99 (87-130) |
| | 256 | 328 | 306 (291-332) | 451 (433-520) | 308 (301-321) | 372 (344-407) | 245 (220-254) |
| 8x1 | 32 | 122 | 312 (241-319) | 590 (493-729) | 269 (249-324) | 618 (487-623) | 292 (230-337) |
| | 256 | 633 | 937 (795-948) | 813 (808-945) | 962 (813-1,138) | 868 (765-931) | 913 (737-966) |

- At 32 KiB the butterfly takes 38 to 54% off the scripted grid. That is about level with 90f3ae10, and a fifth slower on two nodes.
- Letting all ranks send takes a further 13 to 21% off on nodes of several. We suspect that short vectors never teach the link's rate, so that their pieces are always handed to the first rank.
- **Every required ratio is missed,** even against this untuned MPI. They are 0.9 and 0.85 on 32 ranks, 0.8 and 0.7 on two nodes, and 1.7 and 1.35 with lone ranks.

## Faults

No run gave a wrong answer or a late error.

| Test | Outcome |
|---|---|
| Random lists and mismatches against an exact reference, `Parcels.*` | Passed on one node, on lone ranks, and on ragged nodes. |
| Seeded faults, `fault_sim --scripts --parcels` | 8,000 seeds, and 1,000 with local completion, passed. A planted bug that ends an exchange early is caught. They play the script and the player, but not the outboxes. |
| The pause test with the setting | 24 seeds passed, and 12 with `long` too. An outbox that is lent again too soon is caught. |
| `tests/faults/drive.py`: 18 scenarios with kills, pauses, cuts, resets, damage and libfabric | 23 faults, no violation. Those with congestion, slow paths or jammed links were not played, nor the sanitizers. |

Seed 301 first hung. The simulation told only a node's leader of a reset, and that had not joined yet, while another rank had sent a parcel. The library tells the process that has the connection, and now the simulation does.

## Becoming the default

c00de6df made it the library's only halo, for the baselines too. This is what it had lacked.

| Lack | What was done |
|---|---|
| The setting made every rank an engine's host. That turned off the I/O threads of long sums, and had the ranks drive idle engines in place of folding. | Every process is served, but a rank without a driver takes the engine's turns only while it has frames of a halo to read or write. |
| A rank that slept in `lc_wait_local` was not woken when its thread had read a parcel. | The thread wakes it. This was found by reading. |
| A napping thread could leave a frame unread for 20 ms, if the receiver's own parcels were short. | A rank that lacks a parcel polls the transport whenever its thread may be away. Likewise found by reading. |
| The engine's thread hashed parcels that the rank had packed. `sealing.*` caught that. | The rank seals each message as it packs it. |
| A node behind a long queue tells only rank *i* of other nodes, from its rank *i*. | A sender counts that answer for any peer on that node, since only the path is in question. |
| A parcel had to be under 4 GiB. | A head's length has 64 bits. Parts were not built: with every core at work they overlap nothing. That is reasoning, and was not timed. |
| A connection to each peer. | With over 64 peers, a rank sends only crates, and so connects to one rank of each node. |
| Recordings had no halo messages. | Each parcel or crate is recorded. |
| Local completion gave out [a local peer's blocks of another call](bugs/ready-blocks-of-another-call.md). | An outbox names its call. |
| A plain baseline's commit could come between a player's commit and the engine's retiring of that script, which broke an invariant. | It retires the script first. That showed once, in `bench.Bench`, and has no test of its own. |

**A wrong guess.** We first meant to send everything between the nodes' first ranks, which keeps one pacer and one connection for each pair of nodes. But one core then reads for all, and the table above shows what that costs from 16 KiB on.

### Times

d55c7c3d against 90f3ae10, by the method above, with every block checked. The lone ranks had spare cores. 256 KiB and a single node were not timed against 90f3ae10 again.

| nodes x ranks | KiB | MPI | 90f3ae10, agreed | now, agreed | / MPI | 90f3ae10, local | now, local | / MPI |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 4x1 | 1 | 24 (24-26) | 98 (93-104) | 83 (80-95) | 3.4 | 88 (86-89) | 75 (69-84) | 3.1 |
| | 16 | 37 (35-38) | 114 (113-118) | **129 (117-133)** | 3.5 | 103 (100-106) | **123 (121-132)** | 3.3 |
| 4x8 | 1 | 60 (51-71) | 192 (185-193) | 111 (89-119) | 1.8 | 186 (184-187) | 126 (124-142) | 2.1 |
| | 16 | 105 (97-114) | 436 (378-452) | 215 (208-226) | 2.1 | 386 (365-418) | 194 (187-207) | 1.8 |

**16 KiB on lone ranks is 13 to 20% slower than it was,** for no traced reason. Back to back on four lone ranks, an agreed halo takes 2.7 to 3.0 times MPI's time for 1 and 16 KiB, and 1.6 to 1.7 times for 256 KiB.

## Ranks that share cores

On 256 machines of one core and 32 ranks, the ranks used 30% more processor time than at b09776ae, and a machine had 205 sockets against 110. The step's doubling, which began this search, was [only the first run on fresh machines](where-the-time-goes.md#the-fourth-answer).

One machine shows the waste if it is counted and not timed. These are 8 nodes of 32 ranks on 4 cores, in a network namespace of their own, with blocks of 16 KiB and one rank 0.9 s late, so that all wait as they do for a slow machine.
Each figure is for one node and one step: what `perf stat` and `/proc/net/snmp` counted in a job of ten steps, less one of two. It is the median of three runs in turn, with no wrong result. The machine was busy, so **the processor times are rough.** Each row adds one change to the row above.

| | Processor ms | Switches | System calls | TCP segments | Datagrams | Connections dialled in two steps |
|---|--:|--:|--:|--:|--:|--:|
| b09776ae | 138 (133-155) | 909 | 6,355 | 383 | 34 | 12 |
| dd2af8ce | 229 (228-234) | 3,409 | 12,609 | 470 | 111 | 64 |
| It looks for losses only while a short parcel may be lost | 178 (170-199) | 1,819 | 10,572 | 464 | 92 | 75 |
| A thread that only serves halos does not spin | 176 (161-180) | 1,485 | 9,280 | 483 | 98 | 74 |
| When idle it sleeps for 1 s, and not 0.1 | 167 (157-170) | 1,239 | 8,525 | 466 | 101 | 77 |
| Long parcels go between first ranks, and a crate wakes only its receivers | 145 (141-161) | 888 | 7,247 | 377 | 42 | 13 |

Page faults were 600 to 700 a step in all. **The step's time did not differ,** since the late rank sets it, and these changes were not timed for large blocks or all-to-alls.

- **A wrong guess.** The idle threads' 310 wake-ups a second were the known suspect, and were a tenth of the switches too many. Two thirds were the look for lost datagrams: every process made it 50 times a second until its halo had committed, though all its parcels had gone by TCP.
- The further datagrams went with the connections. We take them for receipts, which each one-way connection asks for by itself.
- Only the first change, and a crate's waking, apply to ranks with their own cores. A process that has ever sent a short parcel keeps its 0.1 s, since no call wakes the thread to look for a loss.
- The last change is the wrong guess above, for the case in which it is right: with one core, a single reader costs nothing. It needed no new carrier. The parcel becomes a crate for the other node's first rank, and its sender hands it to its own first rank as it would a piece.
  That rank's thread now takes letters whether or not its rank has entered. Short parcels, blocks of over 64 KiB, and ranks with over 64 peers go as before. `LATECOMER_DISABLE=merged-messages` turns it off.
- Reading for it found [a hang](bugs/crate-a-window-ahead.md).

It passed 96 seeds of the pause test, the halo jobs under both sanitizers, and 38 faults of twelve scenarios on 4 cores. Over 600 repeats of the halo jobs beside each other had no failure.

## Lone ranks, again

**The loss at 16 KiB is not mended.** On a busy machine, against the engine's halo at b09776ae, four lone ranks without spare cores were mostly quicker. Two with spare cores were level within the noise when agreed, and slower with local completion. These us are rough, from four runs in turn:

| 2x1 with spare cores | b09776ae | now | now, but putting off there too |
|---|--:|--:|--:|
| agreed | 47 to 58 | 51 to 64 | 44 to 78 |
| local | 65 to 88 | 84 to 95 | 32 to 50 |

We suspect that the start wakes the thread, which then fights the waiting rank for the players' mutex: a job of 2,800 such calls made 20,000 futex calls. The last column only drops `!budget.spare_cores` from `may_put_off_agreements`.
It was not kept. A program that computes between the start and `lc_wait` has its whole halo hidden by the spare core today, and would lose that. Nobody has timed that case. Putting off only after a halo that was awaited locally and at once may serve both.

## What is left

1. **One limit for a node.** With cores of their own, each process paces its own parcels. The fault tests with congestion and narrowed links pass, but no capped link was timed.
2. **A gather's root** took a connection from every rank whose parcel was long or lost. Its senders [now gather by node](parcels-by-relays.md).
3. **libfabric.** Parcels are frames of each process's own transport, so every rank with a remote peer locks memory for slots. That was not timed.
4. **The simulators still play the engine's halo** unless they are told otherwise, so `protocol/schedule/halo_exchange` and `engine/halo_bundles` stay. The rig can no longer measure its costs, and keeps the stored ones.
5. **The seeded faults play no crates.** The pause test, `runtime.lost_crates` and the `bundled_*` scenarios do. The first catches a planted bug that drops a crate at the commit.
6. **Speed.** On three lone ranks of a busy machine, a barrier took 39 us, and a ring's halo 66 us for 1 KiB and 108 for 16 KiB. So the agreement alone is most of MPI's time for the whole halo.
   For each long parcel the transport also makes two system calls to measure its backlog, and two reads where one would do.

# Who reads the datagrams of a short call?

**Decision.** Up to eight ranks of a node read, each on its own socket, if the sender's call blocks. A rank that waits for a request holds the engine's lease. The script follows the plan's radix.
This goes on from [the scripts as the default](short-scripts-by-default.md), which were slower than 90f3ae10 in a sweep, and had one reader.

## Why the sweep had lost

The sweep's "blocking" order starts a request and waits for it at once. That showed when a trace of it had no blocking call at all. Each start woke the engine's thread, which then raced its own rank for the players' mutex, and the loser slept.
In 90f3ae10 a waiting rank held the lease, which keeps that thread asleep. The scripts had dropped it, since they need no turn of the engine.

Now a rank that waits for a request takes one turn when it is first idle, a start leaves the lease alone, and a patient rank only tries the mutex.

| 8 B in the sweep, us, three runs | 2x4 | 8x1 |
|---|--:|--:|
| 90f3ae10 | 40, 48, 38 | 115, 117, 83 |
| without that turn | 40, 37, 29 | 165, 148, 137 |
| with it | 28, 27, 21 | 104, 94, 57 |

## Several readers

| Option | |
|---|---|
| Senders address different ranks ([`readers.hpp`](../src/runtime/scripts/readers.hpp)) | **Chosen.** Every rank had a socket already, and receivers need not know who was addressed. |
| All ranks read the first one's socket | It needs a descriptor passed between processes, and a datagram of another communicator may reach a process that is not in it. |
| Readers that never sleep or leave | A request, or a late node, would cost a resend after 20 to 40 ms. |

A reader that leaves or sleeps puts its socket into its thread's `epoll` set, and wakes nobody. Requests are sent to the first rank as before, so an MD step wakes one thread on a node at most.
A frame that comes before the node has reported no longer counts as a loss, since the datagram may lie with a late reader.

Two faults of the first version, neither a wrong answer:

- **A job hung at its exit,** in 4 of 9 runs on 16 nodes. The thread that stood by waited for the doorbell, and its rank's first turn of the engine drained that. It now keeps the turn meanwhile.
- **Some runs on 8x4 took 60 us for 38.** The thread was to take the socket out of the set once it woke beside a waiting rank. But the rank always read first, so the thread went back to sleep within the kernel, for every datagram. The rank now takes it out. That cause is by reading, and the six runs below did not show it again.

## What each change gains

The variants took turns of 25 calls within one run, on an idle virtual EPYC of 32 cores, over loopback with Reno and Debian's libsodium. Separate runs differed by a third, and showed nothing.
The figure is the microseconds that a blocking sum adds to a step with 200 us of compute: the median of six runs, but for 8x4, whose three runs with the second fault above are left out. Each row changes one thing.

| | 4x8, 8 B | 8x4, 8 B | 2x4, 8 B | 8x2, 8 B | 8x1, 4 KiB | 4x8, 4 KiB |
|---|--:|--:|--:|--:|--:|--:|
| Several readers | 30.4 | 39.2 | 12.2 | 47.0 | 89.0 | 61.2 |
| One reader | +1.6 | +6.3 | -0.3 | +7.4 | +0.2 | +6.8 |
| Only readers watch the common queue | +0.1 | -1.5 | -0.2 | +0.3 | +0.1 | -0.6 |
| A turn goes on after a row or a datagram | -0.6 | -1.6 | -0.1 | -0.7 | +0.3 | -1.1 |
| 100 us before the general loop, and not 20 | -1.9 | -2.1 | +0.1 | -0.6 | -0.9 | -2.4 |
| No time of arrival from the kernel | -0.0 | -2.5 | -0.4 | -2.9 | -4.0 | -0.9 |
| Radix 2 | -0.1 | -0.2 | +0.1 | -7.2 | -0.0 | -0.5 |
| A lone rank's input as a partial sum | -0.1 | -1.1 | -0.2 | +0.2 | +1.3 | -1.7 |

The later rows are differences within a run. The longer wait was kept, as 80 us for a call's first. A lone rank reports its raw input, which is shorter, and gains about 1 us on 8x1.
Radix 2 would suit 8x2 on loopback, but scripts do not measure a send against a hop, so the plan says 6 until a long sum has.

## First sums, and sums in flight

- Until the selector has spoken, a vector of up to 32 KiB gets the shape that it would have on one switch. On eight links of 20 Mbit/s, calls 3 to 8 of 30 kB took 17 ms, against Open MPI's 32.
- The ledger holds one result of over 544 bytes at a time, since one verdict must carry a window's results. Verdicts in several datagrams would change recovery.
  So at a round trip of 250 us or more, a size goes in pieces while six of its last eight calls have queued. Among four nodes 10 ms apart, 96 sums of 1 KiB took 4.2 ms each, where one by one takes 20 at least. Open MPI takes 0.7.

Each is one run on a busy machine.

## Cores that are shared unknowingly: not mended

Sixteen containers on three cores sum 30 kB in about 20 ms, and Open MPI in 1.4. The guess was that they spin against each other. These are single runs on a busy machine.

| | ms | of a rank's processor |
|---|--:|--:|
| as it is | 29.5 | 6.5 |
| no spinning without yields, once that has often been in vain | 19.6 | 6.7 |
| sleeping after 50 us, once most yields have given the core away | 20.3 | 7.3 |
| both | 18.7 | 4.3 |
| told that the cores are shared | 14.5 | 2.7 |
| and radix 2 | 9.8 | 2.2 |
| and rows of four, one piece, no pacing | 6.0 | 1.5 |

So knowing would not be enough, and none of it was kept. Probably the long round trip passes for a tunnel, which gets the widest trees and rows, and so the most messages, where cores are the limit.
The kernel's boot id would tell which containers share a machine, but virtual machines from one snapshot share it too.

## Times

90f3ae10 and c00de6df ran in turn, six times each, on an idle virtual EPYC of 32 cores, over loopback with Reno. The figure is as above: the median run, and the range. Every result was checked, and none was wrong.
"With AEGIS" is c00de6df built against libsodium 1.0.22, and not Debian's. MPI is the better of MPICH 5 over UCX, plain or with eager recursive doubling.
**Open MPI's `han` was not run.** Earlier the best of four settings took 48 us for 512 B on 4x8, so that row flatters us, and others may.

| nodes x ranks | bytes | 90f3ae10 | now | with AEGIS | MPICH 5 | now / MPI | with AEGIS | required |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 4x8 | 8 | 81 (80-89) | 39 (36-40) | 38 (37-41) | 45 (41-46) | 0.87 | 0.86 | 0.75 |
|  | 512 | 100 (97-110) | 46 (44-50) | 46 (44-49) | 59 (58-62) | 0.78 | 0.78 | 0.75 |
|  | 4,096 | 126 (123-138) | 72 (69-77) | 65 (60-70) | 72 (70-78) | 0.99 | 0.89 | 0.9 |
| 8x4 | 8 | 118 (109-128) | 47 (44-54) | 50 (45-53) | 61 (60-66) | 0.77 | 0.82 | 0.75 |
|  | 512 | 128 (122-148) | 55 (51-63) | 51 (49-60) | 70 (67-74) | 0.78 | 0.73 | 0.75 |
|  | 4,096 | 164 (160-179) | 89 (85-98) | 76 (71-85) | 87 (83-92) | 1.03 | 0.88 | 0.9 |
| 2x4 | 8 | 35 (30-44) | 24 (22-29) | 23 (22-24) | 19 (19-21) | 1.27 | 1.20 | 1.0 |
|  | 512 | 36 (35-47) | 27 (26-29) | 27 (24-28) | 24 (22-30) | 1.12 | 1.12 | 1.0 |
|  | 4,096 | 48 (46-54) | 42 (41-43) | 33 (31-35) | 28 (26-30) | 1.48 | 1.17 | 1.0 |
| 4x2 | 8 | 57 (55-76) | 33 (32-38) | 34 (30-36) | 31 (30-34) | 1.06 | 1.07 | 1.0 |
|  | 512 | 66 (64-69) | 38 (36-44) | 35 (33-40) | 34 (33-44) | 1.13 | 1.03 | 1.0 |
|  | 4,096 | 85 (84-90) | 57 (55-63) | 44 (42-48) | 40 (38-46) | 1.44 | 1.12 | 1.6 |
| 8x1 | 8 | 75 (72-78) | 54 (51-78) | 50 (48-53) | 42 (40-48) | 1.29 | 1.19 | 1.0 |
|  | 512 | 87 (83-106) | 61 (59-63) | 53 (52-57) | 43 (41-49) | 1.43 | 1.25 | 1.0 |
|  | 4,096 | 113 (108-117) | 101 (94-142) | 69 (65-74) | 53 (47-56) | 1.91 | 1.31 | 1.6 |

The sweep is `bench --sweep -b 8 -e 4096 -f 512 -n 700 --buffers private --order blocking`, and its figure the median time after the last arrival.

| The sweep | bytes | 90f3ae10 | now | with AEGIS |
|---|--:|--:|--:|--:|
| 2x4 | 8 | 26 (24-41) | 19 (18-22) | 19 (18-21) |
|  | 4,096 | 44 (37-59) | 38 (35-42) | 28 (27-30) |
| 8x1 | 8 | 93 (82-95) | 81 (59-86) | 66 (51-74) |
|  | 4,096 | 112 (105-161) | 138 (116-154) | 90 (80-111) |

**With Debian's libsodium, 4 KiB on eight lone ranks is still a quarter slower than at 90f3ae10 in the sweep,** which sent it over TCP without encryption.

## What stands in the way

The time stamp counter was read along the path of the first witness, in earlier builds of this work. These are microseconds in the median call of one run each, on the idle machine.

| | 4x8, 8 B | 8x1, 4 KiB, in the sweep |
|---|--:|--:|
| from the last arrival to the last return | 38 | 115 |
| sends on that path, in the kernel | 2, for 10 | 6, for 26 |
| reads, in the kernel | 2, for 3 | 9, for 12 |
| sealing and opening | 3 | 41 |
| the rest: our other code, cache misses, and waiting for other nodes | 22 | 36 |

1. **A scalar's two hops take 13 us in the kernel,** and MPI's one hop on two nodes 19 in all. The rest is some twenty steps of 0.3 to 2 us with cold caches. Fewer witnesses would save sends on up to four nodes, and [were undone](agreement-script.md#fewer-witnesses) before datagrams had their time of arrival.
2. **Debian's AES-GCM takes 3.9 us for 4,400 bytes,** in one run on a busy machine. There OpenSSL's took 2.9, its AES-128-OCB 1.2, libgcrypt's OCB 0.7, and libsodium 1.0.22's AEGIS-256 0.5.
   The library would have to bring another dependency into programs, or have a cipher of its own, and neither was chosen. Sealing a body once for all its receivers would save 11 us of the 41. It needs a key that they share, and was not built.
3. **A witness asks the kernel for each waiting report's time of arrival,** which costs up to 4 us among eight nodes. `recvmsg` could bring that with the datagram.
4. **8 to 256 KiB stay on the engine.** With `LATECOMER_SCRIPTS=long`, two runs of each of five shapes were between a fifth quicker and two fifths slower than 90f3ae10, and up to 32 KiB took 1.4 to 3.8 times MPI's time.
   On 4x8, 8 KiB takes about 200 us where 4 KiB takes 70. The likely cause is that pieces pass through the pacer and the engine's turn, as the agreement did before it had datagrams.
5. **Nothing of the old short path was deleted.** The engine's long sums end with its agreement, and a straggler's small sums and the baselines use its values.
6. The seeded faults have no new rows, since the scripts are the same. The pause test has several readers only where its jobs have a core for each rank.
7. Since halos have made an engine serve every process, `ProgressEngine::stand_by` only awaits the first communicator, and its reading can go.

# How does the agreement travel?

[A later page](short-scripts-by-default.md) has what changed when this became the default, and newer times.

## The problem

A short sum took two to three times MPI's time. Its messages passed through the engine's turn, `epoll`, the pacer and ChaCha20, all on one core of a node.
The first scripts ([scripts.md](scripts.md)) kept all that, with TCP frames. A prototype without it took about half of MPI's time on 32 ranks, but could not resend, sleep or serve requests.

## The design

- **Whoever plays a row sends it,** on a connected UDP socket of its own process. A process connects to its first 16 receivers, and sends to any others from its bound socket.
- **A node's first rank reads.** While it waits, it plays rows and calls `recvfrom`, with no engine's turn and no lease. Every 20 us without progress it makes one round of the general loop, for deadlines, the idle hook and yielding.
- **Its thread sleeps meanwhile,** and the socket is in no `epoll` set. The thread adds it only before a sleep during which a play is open and its rank is away. The other ranks' threads are never needed for a short call.
- **A rank leaves the other ranks' rows to them** while all of them wait, but for those rounds.
- **Losses.** The first process looks every 20 ms. If no row and no commit has moved between two looks, it sends the open agreements and the last window of committed ones again, as frames, from the boards.
  So a loss costs 20 to 40 ms, and up to 100 ms more after a second without calls. A step whose calls are under 20 ms apart sends nothing twice. A free and an exit do the same at once.
  The opening barrier is always sent again, so that the connections exist by then.
- **Filters.** A node that gets a wanted frame where a datagram would have done takes frames itself, up to the next multiple of 1,024 operations. That tells its peers in turn, and all try again together. It needs no flag on the wire.
- **Sharing.** With several operations open, a turn plays all rows that are ready, and its messages for one node share datagrams.
- **Ports.** The socket is a third UDP port for each process. If `LATECOMER_PORTS` has fewer than six for each rank, it is not opened, and the agreement takes frames. With any range, no socket is connected, so that source ports stay within it.
  On several rails each datagram goes on all, as heartbeats do.

Rejected without building: reading the express lane's socket, which needs no port but belongs to the engine's turn; and resending by age, which sends everything twice if 16 calls take over 20 ms.

## The cipher

Each process tells the quickest that it has, and the job takes the slowest of those. Keys are derived for each receiver and cipher, and the nonce is the sender's rank and a counter, as before.
Microseconds to seal and open one datagram, the best of 30 runs of 100, on one core of a busy Intel machine (rough):

| bytes | 110 | 620 | 4,200 | 8,400 |
|---|--:|--:|--:|--:|
| Debian's 1.0.18: ChaCha20-Poly1305 | 1.37 | 1.90 | 10.1 | 22.1 |
| AES-256-GCM | 0.69 | 1.70 | 6.7 | 11.3 |
| conda-forge's 1.0.22: ChaCha20-Poly1305 | 1.16 | 2.04 | 8.0 | 15.5 |
| AES-256-GCM | 0.29 | 1.32 | 7.5 | 16.0 |
| AEGIS-256 | 0.14 | 0.30 | 1.5 | 2.9 |
| AEGIS-128L | 0.15 | 0.27 | 1.1 | 1.8 |

The guess was that a current libsodium would make AES-GCM quick. That build does not; AEGIS does. AEGIS-256 keeps the length of the job's keys, and is used with its whole tag of 32 bytes.

## What each change gains

These figures are **rough**: four cores of a 32-core Intel machine whose load was 44 to 75, over loopback. No idle machine was to be had then; [the next section](#on-an-idle-machine) has 32 ranks.
They are the microseconds that a blocking sum adds to a step with 200 us of compute: the median of three alternated runs, and their range. Every result was checked, and none was wrong.
The library had Debian's libsodium, three witnesses among four nodes, and no timings in its scripts yet. The prototype has two witnesses and a cipher of its own. Each row after the fourth takes one thing away from the scripts.

| | 2x2: 8 B | 512 B | 4 KiB | 4x1: 8 B | 512 B | 4 KiB |
|---|--:|--:|--:|--:|--:|--:|
| the engine | 42 (41-44) | 50 (42-54) | 55 (40-60) | 70 (65-76) | 90 (82-93) | 103 (102-122) |
| MPICH 5, defaults | 20 (14-21) | 27 (26-32) | 34 (27-36) | 28 (25-32) | 50 (49-55) | 51 (43-57) |
| the prototype | 14 (9-16) | 17 (13-17) | 21 (15-22) | 19 (18-19) | 21 (20-23) | 29 (28-31) |
| **the scripts** | 24 (17-25) | 26 (23-34) | 51 (44-54) | 39 (37-39) | 49 (43-52) | 85 (75-86) |
| frames for datagrams | 43 (38-49) | 52 (50-52) | 61 (54-62) | 67 (65-72) | 80 (76-81) | 93 (91-106) |
| an engine's turn between looks | 28 (23-30) | 38 (34-44) | 59 (55-60) | 50 (47-59) | 57 (55-74) | 98 (92-103) |
| ChaCha20 for AES-GCM | 29 (25-32) | 38 (37-39) | 59 (53-65) | 43 (42-46) | 56 (52-59) | 96 (88-109) |
| unconnected sockets | 27 (22-29) | 35 (33-37) | 54 (51-55) | 41 (37-46) | 48 (47-56) | 82 (69-84) |
| rows stolen at once | 24 (23-28) | 31 (26-33) | 53 (49-55) | 42 (37-43) | 49 (43-51) | 85 (85-90) |
| every rank reads | 23 (22-25) | 27 (22-34) | 53 (44-53) | 36 (36-39) | 49 (47-50) | 88 (74-93) |

With one rank a node, the last two rows change nothing, so they show the noise: about 3 us. Connected sockets and patience are within it.
Two nodes also give a second reader nothing to read. So one reader was chosen for its simplicity, and the question is open: a witness of eight nodes reads seven reports in a row.
The switches are in ed81d4a9.

Scalars take 0.55 of the engine's time, but 1.2 to 1.4 of MPI's and up to twice the prototype's. At 4 KiB the gain is small; by the table above, AES-GCM costs 7 to 11 us for each message there.
A profile of calls back to back on 2x2 was flat, and its first entries were the spinning itself, so the path into and out of a call was not thinned.

At an MTU of 1,500, one run of 8 bytes on 2x2 took 42 us with the engine and 27 with scripts; 31 with a range of ports, and 49 with one too tight for the socket.

## On an idle machine

90f3ae10 and c78fb6c4 ran in turn, three times each, on an idle virtual EPYC of 32 cores, over loopback with Reno and with Debian's libsodium. The figure is as above: the median run, and the range.
Every result was checked, and none was wrong. "MPI" is the best for each cell of four settings that won for the prototype: MPICH 5 over UCX, plain and with eager recursive doubling, and `han` of Open MPI 4 and 5. They were not tuned again.

| nodes x ranks | bytes | 90f3ae10 | c78fb6c4, switch off | scripts | MPI | scripts / MPI | required |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4x8 | 8 | 87 (82-89) | 76 (69-85) | 45 (44-49) | 47 (45-51) | 0.96 | 0.75 |
| | 512 | 102 (95-108) | 86 (83-92) | 54 (52-56) | 49 (44-54) | 1.10 | 0.75 |
| | 4,096 | 134 (122-147) | 112 (90-117) | 85 (79-86) | 73 (73-82) | 1.16 | 0.9 |
| 8x4 | 8 | 124 (113-136) | 113 (104-117) | 60 (53-78) | 65 (57-69) | 0.92 | 0.75 |
| | 512 | 137 (127-154) | 133 (123-139) | 70 (65-78) | 70 (69-72) | 1.00 | 0.75 |
| | 4,096 | 183 (156-188) | 164 (157-177) | 116 (111-118) | 90 (85-120) | 1.28 | 0.9 |
| 2x4 | 8 | 39 (30-49) | 30 (29-35) | 24 (22-24) | 17 (17-19) | 1.42 | 1.0 |
| | 512 | 43 (37-46) | 38 (35-41) | 27 (27-29) | 22 (20-22) | 1.27 | 1.0 |
| | 4,096 | 50 (50-53) | 43 (42-55) | 44 (42-46) | 28 (27-28) | 1.59 | 1.0 |
| 8x1 | 8 | 83 (83-91) | 79 (76-90) | 49 (49-57) | 43 (41-46) | 1.13 | 1.0 |
| | 512 | 104 (86-107) | 99 (89-119) | 60 (54-62) | 44 (41-46) | 1.35 | 1.0 |
| | 4,096 | 115 (113-116) | 117 (110-121) | 106 (100-111) | 49 (47-54) | 2.18 | 1.6 |

So on 32 ranks a scalar takes half of 90f3ae10's time and about MPI's, and **every required ratio is missed.** At c78fb6c4, two and four nodes had one witness fewer than at 90f3ae10, which may explain their gain with the switch off. That was [undone](agreement-script.md#fewer-witnesses), and 4x8 and 2x4 were not timed again.

## Still to do

1. Time those shapes with AEGIS, and with several readers. Those need each reader's thread, and the rule for filters must not take an unread datagram for a lost one.
2. Trace the 10 us between a scalar here and in the prototype, with cold caches. A body is also copied into its packet and sealed once for each receiver.
3. A report that lies in the socket while this node's rank is late is timed from when it is read, so its sender may seem late too. The kernel's time of arrival would mend that.
4. Sums of 1 KiB still go one by one, because of the ledger's `kWindowResultBytes`. Sharing datagrams does not change that.
5. A node's ranks share the rows of operations in flight, so those share fewer datagrams than they could. That was not timed.
6. Several rails and a real filter have not been tried under the switch.

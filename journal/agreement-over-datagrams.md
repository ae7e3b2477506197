# How does the agreement travel?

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


# The libfabric transport

**Decision, since overturned.** Receivers pulled each payload, so that no memory was open to remote writes. Senders now [push](pushing.md), memory is registered once,
and the transport has run on Soft-RoCE. The side channel has become [a detour for frames](bugs/fabric-sent-nothing-again.md). The notes on providers still hold.

**It has not run on RDMA hardware.** Everything below was seen over the software providers of libfabric
1.17. None of them needs local registration, virtual addresses or registrations bound to an endpoint,
so those branches, which the hardware providers take, have never run.

## Receivers pull
A body's place is known only once its head has been read. Three ways to fill it without a copy; only
the last was built.

| | For | Against |
|---|---|---|
| Remote writes | The sender drives | A paused or failed peer can write into memory that has been reused |
| Tagged messages | Simple | A body that beats its receive is copied; asking first adds a round trip to the provider's own |
| **Remote reads** | One round trip; nobody ever writes into another process | The sender's memory must stay valid |

The last point is a matter of right answers: a peer that we have given up may be alive, and pull later.
So offers to a lost peer are never withdrawn, and their memory is kept until the endpoint closes.

The rest is the TCP transport's stream of frames, cut into numbered 8 KiB packets, with the same queue
and parser. We number and acknowledge packets ourselves. That needs no ordering from the provider (EFA
has none to spare), bounds what a paused peer can make us hold, stops replays, and shows a stall the same
way everywhere. The sizes (16 KiB before a body is pulled, 1 MiB a pull, 32 packets a window) are reasoned,
not measured: there was no hardware to measure on.

## Registration
We first meant the runtime to announce its mappings, to be registered once. But they are sparse, and
registering pins, and so allocates, every page. Each body is registered while in use instead, and we rely
on the registration caches of the hardware providers to make that cheap. Check this first on hardware.

## Telling paused from gone from cut off
A reliable-datagram endpoint does not say. A TCP transport runs alongside, and connects only to a peer
that has stalled: a refusal means gone, no pong means paused, and pongs without progress mean a dead
path. The first version sent one ping and waited. If a paused peer's kernel acknowledged it and the link
was cut afterwards, nothing was outstanding and the wait was endless. It now keeps nudging. One provider's
slower start exposed this by chance; `Cut.ForGoodDuringASecondPauseIsALoss` does so on all.

## The default stays tcp
"auto" would put code that has never met the hardware on exactly the machines that matter, let nodes
choose differently, and load libfabric into every process, which takes 200 ms with Debian's build.

## What the providers did
| | |
|---|---|
| Loading | libinfinipath takes over SIGINT, SIGTERM, SIGSEGV and three more. We put them back. |
| `sockets` | Blocked for 15 s inside a call on a cut link, lost an arrived message when its sender closed, and once hung with no fault (cause not found). Refused. |
| `tcp;ofi_rxm` | Crashes on a null context if closed in the middle of a read. Before 1.18, bodies go in packets. We guessed that a sender's death would crash the reader too; it did not. |
| `net` | Its wait descriptor stays readable for ever, so an idle process spun. After 1,000 empty wakes we sleep 500 us at a time. It also leaks a little for each endpoint. |
| `udp;ofi_rxd` | Right, but 4 GiB took 123 s, so that one test is skipped. |

## Results
The transport's tests pass over `net`, `net;ofi_rxm`, `tcp;ofi_rxm` and `udp;ofi_rxd`, and so do the
runtime's tests of collectives and errors (7 ranks, 3 nodes). One pass of `tests/faults/drive.py` over
`net` (35 trials, 39 faults) found no violation.

Round trips over loopback, median us, on a 32-core virtual machine (AMD EPYC, AVX-512) shared with other
work at a load above 100 (`transport_bench`):

| There (8 bytes back) | `net`, three runs | Bare TCP beside it | `tcp;ofi_rxm` (copying), one run |
|---|---|---|---|
| 8 bytes | 21, 21, 16 | 14, 13, 12 | 28 |
| 128 KiB | 47, 66, 60 | 38, 44, 33 | 214 |
| 32 x 128 KiB | 2,359, 1,920, 1,739 | 1,007, 1,042, 843 | 6,548 |
| 4 MiB | 1,144, 1,066, 1,285 | 1,097, 938, 1,103 | 10,076 |

The third row shows the known weakness: one pull at a time from each peer, so a round trip between
pieces. With a row's 31 peers sending at once the gaps should overlap. Between two nodes they do not, and
pulling several frames at once is the next thing to try.

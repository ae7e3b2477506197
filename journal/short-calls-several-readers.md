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
- **Some runs on 8x4 took 60 us for 38.** The thread was to take the socket out of the set once it woke beside a waiting rank. But the rank always read first, so the thread went back to sleep within the kernel, for every datagram. The rank now takes it out. That cause is by reading.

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

Only the longer first wait was kept. A lone rank's raw input stays for its shorter message: it gains 1 us at most here.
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


# Making connections again

**Decision.** A stream of frames outlives its connections. A broken or stalled one is made again, through a third node if need be, and what was not acknowledged is sent again.

**Later:** the rules for a cut of TCP and for a wrong MTU have since [been changed](telling-faults-from-congestion.md). A long frame is now [sent again in parts](bugs/long-block-among-rare-damage.md),
and [a relay checks its own connection](bugs/relay-with-a-damaged-window-scale.md).

## The problem

An outside check of 2c9c718 found three faults that should cost only time, and did not. One reset connection evicted a healthy rank in 36 of 36 jobs. Resetting
all for 100 ms left 1 to 3 of 6 to 12 ranks. A node whose TCP was cut while its datagrams passed was reported after 20 s instead of 2. And a
[damaged frame](checksums.md), once noticed, needed sending again.

We already had one mechanism that sent things twice, the [bypass](bypass.md). It numbered messages above the transport and sent copies through a third node when a path
stalled. Because an original and its copy could both be on their way, it had to copy every payload at the sender and again at the receiver, so it ran only
on slow links. The originals piled up behind a cut, to 1 GiB.

## Options

1. **Extend the bypass:** let it also resend on a new connection. Its two copies of each payload would then be paid on every link. Not built.
2. **Resend in the transport, and keep the bypass above it.** Two sets of numbers, two kinds of receipt, and the copies stay. Not built.
3. **Resend in the transport, and relay whole connections** (kept). A stream of frames outlives its connections, and has one at a time. A reset, damage,
   silence and a stalled path then have one cure: dial again, if need be through a third node that only copies bytes between two sockets.

With one connection at a time no frame is ever on its way twice. So payloads are sent from where they lie and land where they belong, on any link, and nothing
piles up. `protocol/bypass` is gone, with 24 bytes of every message. The price is a handshake before anything goes round, about six round trips where the bypass took two.

## The healthy path

Each frame's prefix says how many frames have come the other way, so an acknowledgement costs 8 bytes and no message. One goes alone only after 1 MiB, 256
frames or a second without any frame the other way, and when the peer is about to exit. A payload is kept by reference until then. That is apart from "has left the node",
which the schedules still learn when the kernel has taken the bytes.

A kept payload's memory may be reused before it is acknowledged: the collective has committed, or has failed. After a commit the receiver has the frame, and says so
first thing on a new connection, so it is not sent again. For the rest we considered telling the transport which operations have ended. It was simpler to
check each kept body against its checksum before resending: one that has changed is *withdrawn*, and only its head goes. If the receiver still needed it, it
fails the communicator, so a bug of that kind is an error and neither a hang nor a wrong sum.

We had thought that reconnecting needs incarnation numbers, to tell a new Hello from the loser of an old crossing. It does not. A caller that was accepted before the
present connection was made is stale, and any other disagreement ends in a reset, after which both ends simply dial again.

## When to give up

- **An exit** must be reported as fast as before, but a firewall's reset of a dial looks just like a closed port. So a refusal counts as an exit only with a second sign: the old connection
  ended with a FIN, or the peer's datagram port answers with ICMP. Neither alone is enough, since a process that dies with bytes unread sends no FIN, and
  Linux rations ICMP to a burst of six. We always reset the connections that we replace, so that they send no FIN.
- **A cut of TCP alone.** During an outage the transport pings the peer's engine by datagram. If pongs come within 100 ms for 1.2 s, each with a fresh dial, and no connection results, the node is cut
  off. A long queue delays the pongs and heavy loss leaves gaps in them, and either starts the count again. Both ends come to this verdict, so a node that
  cannot reach a relay either waits 0.3 s longer, and the healthy side complains first.
- **Anything else** gets the old 20 s, counted only while data is held up and this process is running.

## Results

Real jobs in network namespaces, on a busy machine, checked from outside (`tests/faults`, `tcp_*`):

| Fault | 2c9c718 (one job each) | Now |
|---|---|---|
| A byte changed in some or all packets | a hang | no error in 11 jobs |
| One connection reset, three times | a healthy rank evicted | no error in 11 jobs |
| All reset for 100 ms, three times | four ranks of six evicted | no error in 60 jobs, after the first fix below |
| A firewall forgets the open connections | a healthy rank evicted | no error in 11 jobs |
| One node's TCP cut | no error while the cut lasted (4 s) | the error within 1.46 s in 24 jobs, and that node blamed |

A killed rank, alone on one of five nodes, was reported to all within 0 to 28 ms before (median 17) and 0 to 50 ms now (median 19), in ten jobs each.

Needless replacements do no harm that we could see. Six nodes, a 1 MiB vector, no fault; ms a step in three runs, side by side on a busy machine (other changes lie between the two as well), and in brackets the dials:

| Links | 2c9c718 | Now |
|---|---|---|
| 20 Mbit/s, queue of 32 KiB | 863, 916, 917 (46 to 53) | 830, 813, 841 (75 to 89) |
| 20 Mbit/s, queue of 500 KiB | 987, 971, 967 (44 to 49) | 908, 965, 961 (64 to 80) |
| 100 Mbit/s, 5% loss | 367, 408, 335 (43 to 56) | 283, 314, 303 (82 to 119) |

**Losing the bypass's two copies is worth a fifth of a step** where the cores are the limit. Real: eight nodes of two ranks and two cores each on a quiet 32-core virtual machine, a 4 MiB vector in private buffers,
pieces of 64 KiB, nobody late, agreed completion, checksums on in both. Mean step in ms, alternated:

| Links | With the bypass (26ab95e) | Without (71c38cc, and the checksum's longer prefetch) | Medians |
|---|---|---|--:|
| Loopback | 16.0, 17.5, 18.5, 17.4 | 13.0, 13.6, 14.4, 13.7 | -22% |
| 10 Gb/s | 20.2, 20.5, 20.9, 19.3 | 16.4, 17.0, 17.4, 16.5 | -18% |
| 2 Gb/s | 34.7, 35.0, 36.8, 35.6 | 35.1, 35.4, 35.6, 34.5 | a tie |

We had put the bypass at 3%. We infer that it was on even over loopback, because two busy cores make a link look slow. Each copy was also hashed anew for every peer.

## What went wrong

- **The kernel reports a reset once.** If our first write on a new connection took that report, the next read looked like a FIN, and with the next refusal like an exit. One job in 11 under
  resets lost a healthy rank to this.
- A cut that held up only an acknowledgement was reported as a stall, so an idle path could have failed a job. Only data counts now.
- A peer that was paused for longer than the patience was given up at the moment when it resumed, because its first pong ended the excuse and the time had kept counting.
- At first only the rank that runs a cut node's engine was blamed. The next rank there then took over, and cost another shrink. The whole node is blamed now.
- Dials did not bind their source address. A test that cut one address found the job going on through another.
- A test expected six nodes to fail on paths that take 2.5 s to open, unless `LATECOMER_PATH_SETUP` is set. The relays now carry them through. Twenty still fail.

## Left alone

- A path that passes handshakes and loses every large packet ends in the error after 20 s, since the direct dial always wins. One that *damages* them is gone round, after four tries
  and for 10 s at a time. We left the first an error, because it is usually a wrong MTU that the user should hear of.
- A frame is sent again from its start. One of many megabytes, on a link that damages a packet in a thousand, would never arrive.
- Over libfabric nothing was sent again, until [frames could take a detour over TCP](bugs/fabric-sent-nothing-again.md).
- None of this has run on the tunnelled machines for which the bypass was made.

## A damaged SYN-ACK

The independent check changed one byte in the options of SYN-ACKs while connections were being made again. The dialler then lost window scaling and the acceptor kept it, so the
connection carried 64 bytes every 200 ms for good. That counted as progress, so there was neither a new dial nor an error. The acceptor's challenge now carries its
window scales, and the dialler dials again if either end would take the other's window for less than an eighth of what it is. Our first fix only asked whether the option was there, and the
check then hung the job by changing its value. We allow a factor of eight because a proxy may rightly differ. A relay's own connection to the peer is not checked.

## A moment without a core

The independent check cut TCP alone on a machine with a load of over 230, and 2 of about 90 errors took 2.7 and 2.9 s. An engine that lacks a core for 0.2 s leaves a gap in the prompt pongs, and the count of 1.2 s began again.
Allowing longer gaps would also make heavy loss look like a cut. So one gap of up to 0.5 s is now left out of the count, and only if a pong came late or this process itself stood still. A second gap still starts it again.

# The TCP transport

**Decision.** One TCP connection serves both directions. BBR is replaced, and a lost packet is sent again after 20 ms.

All figures are from a 32-core virtual machine (AMD EPYC, AVX-512), shared with other work at a load
of 35 to 250. Its kernel has no netem, so **nothing here was measured with a long round trip**.

## One connection for both directions
In the first step every node dials its row and column at the same instant, so crossed dials are the
usual case. Keeping both connections, one for each direction, is simplest, but then no acknowledgement
can ride on data, and on tunnels a packet is dear. Considered, not built: moving to one connection
later (frames must stay in order across the move), and having the higher rank ask the lower to dial
(two connects).

Chosen: no frame is sent before the acceptor's Welcome. That makes every unfinished handshake
disposable, which solves two problems at once. Crossed dials need only a rule for which to drop. And
strangers can be bounded by evicting the oldest caller, with no time limit that a paused rank could
trip: a rank that is evicted dials again. The price is three round trips before the first frame.

At first a connection that ended was not made again. [Now it is](reconnecting.md), and frames have [checksums](checksums.md).

## Stalls and dead paths
Every 50 ms, for connections with data outstanding only, we ask the kernel how much is unacknowledged
(SIOCOUTQ). A silent cut was reported after 200 to 226 ms: before connecting, on the way there, on the
way back, and in the sender's own firewall. TCP_USER_TIMEOUT would end dead paths for us, but it also
ends a connection whose reader is only paused, so it guards the handshake alone. Afterwards a path is
dead if nothing was acknowledged for ten timeouts *and* retransmissions or window probes go unanswered.
A busy link gets longer: see [the detector](failure-detector.md#data-that-stops-while-heartbeats-pass).

## Against a bare socket
Round trips over loopback between two spinning threads (`transport_bench`), median us, three runs. The
bare socket makes one call a message, has no poller, and kept the system's BBR where ours had CUBIC,
so the last two rows show only that framing costs nothing visible.

| There (8 bytes back) | Transport | Bare TCP |
|---|---|---|
| 8 bytes, control | 15.0, 15.3, 14.7 | 11.9, 13.6, 12.9 |
| 8 bytes, express (UDP, with MAC) | 14.5, 16.7, 16.0 | 12.4, 13.8, 13.3 |
| 1,000 x 8 bytes | 48, 81, 69 | 4,822, 6,135, 6,362 |
| 128 KiB | 34, 33, 38 | 26, 34, 32 |
| 32 x 128 KiB | 562, 763, 692 | 585, 1,101, 910 |
| 4 MiB | 448, 831, 808 | 997, 881, 848 |

An idle poll takes 0.19 to 0.21 us. The express lane is no faster than an open connection; what it
saves is the connection.

## Socket options
Eight namespaces on a bridge (MTU 9,000); each sends 512 KiB to every other, with 5 ms between rounds.
Links are unshaped, or 2 Gb/s (tbf; 14.7 ms at best) with a deep (8 MB) or shallow (256 kB) queue in
front of each receiver. Mean ms a round, three alternating runs of 6 s. The last two rows were set by
sysctl. The driver was a throwaway.

| | Unshaped | Deep queue | Shallow queue | p99, shallow |
|---|---|---|---|---|
| BBR (the system's) | 16.6, 16.6, 14.6 | 33.8, 32.5, 33.2 | 78.5, 73.4, 73.7 | 272, 131, 250 |
| CUBIC | 17.7, 10.3, 10.7 | 25.1, 29.9, 24.4 | 55.9, 56.1, 55.6 | 257, 235, 236 |
| CUBIC, NOTSENT_LOWAT 128 KiB | 19.3, 11.8, 12.6 | 26.4, 33.2, 21.6 | 48.6, 37.9, 44.2 | 240, 224, 244 |
| **CUBIC, retransmit after 20 ms** | 10.5, 12.4, 12.6 | 24.7, 33.7, 22.2 | 32.5, 33.3, 35.1 | 59, 63, 56 |

- **BBR is replaced** ("net: replace BBR on our connections, unless it is asked for",
  a8471f8). CUBIC won eight pairs of nine. Our explanation, not verified, is that BBR paces
  short bursts at a rate estimated from them. But BBR does not slow-start after a pause and tolerates
  random loss, so on long or lossy paths it may win: `tcp:bbr` is there to find out.
- **The minimum retransmission timeout is 20 ms** ("net: retransmit after 20 ms where the kernel allows
  it", 4e8d706). With the option itself, before and after: 87, 93, 89 to 33, 34, 31 ms
  (shallow queue), and 62, 38, 62 to 38, 29, 26 (the same at MTU 1,500). Its cost is that slow start
  now recurs after 20 ms of idleness. With 128 KiB pieces, 60 ms between rounds and no loss: 9.7, 10.6, 8.3
  before and 14.8, 9.4, 8.5 after. Longer round trips would make that worse.
- **TCP_NOTSENT_LOWAT is not set,** against the advice of our own notes. It helped only where packets
  were lost, less than the timeout did, and cost 9 to 17% unshaped. The two were not tried together.
- A lost SYN costs the kernel's one second, once. We do not redial sooner.

## What the tests found
- The fuzzer checks that a stream gives the same frames however it is cut. Within seconds it showed that
  an oversized head was noticed one read late if its prefix had come in pieces.
- A receiver that threw (out of memory, say) lost the rest of that read, and the stream went on out of
  step. Now it ends the connection. The first fix marked the parser broken *during* each callback, which
  broke replies from within one over libfabric; the benchmark hung, and the test gained that case.
- Debian's libsodium.a is not position-independent, yet links into a shared library once its symbols are
  hidden (`--exclude-libs`), which we want anyway.

# The step over fast TCP, with nobody late

**Decision.** Sockets splice long bodies from shared memory. One core keeps the engine, and the others only run its long reads and writes, also between the pieces that they stage.
The pacer leaves out waits for a core, and pieces are longer. Nodes of one rank still stage their input, and there are no huge pages.

Figures are real exposed ms of the `calm` step: private buffers, agreed, every answer checked, network namespaces with an MTU of 9,000, a core for each rank of a quiet 32-core virtual
machine (AMD EPYC, Zen 3). A cell has every run, in order of size, taken in turn with its neighbours. Runs of the same code differ by up to a fifth. "MPI" is Open MPI 4.1's nonblocking Rabenseifner in place.

## The roofline

A node of *r* ranks among *n* sends and receives 2 (*n* - 1) / *n* vectors. With all 32 cores at work, 4 MiB costs a core about this much, from profiles and from bare sockets:
0.9 to 1.5 ms to copy, 0.9 to fold as one operand, 0.5 to hash, 1.1 to send by splicing and 1.7 to receive. So memory makes copies three times as slow as on an idle machine.

| nodes x ranks | staging and copying out | sums and hashes | TCP | roofline | before | MPI |
|---|--:|--:|--:|--:|--:|--:|
| 1 x 32 | 3.0 | 1.0 | | 4.0 | 5.5 | 9.4 |
| 4 x 8 | 2.7 | 1.2 | 0.6 | 4.5 | 9.7 | 11.2 |
| 16 x 2 | 1.6 | 2.2 | 2.8 | 6.6 | 20.2 | 16.1 |
| 32 x 1 | 2.0 | 2.4 | 5.4 | 9.8 | 28.9 | 24.1 |

This is arithmetic, with no message costing anything and no core ever waiting. With a rank late, the others have staged and folded already, and half of their TCP is done. What is left is the late
rank's staging, the way back and the copies out: about 1.7, 2.0 and 2.6 ms on 1, 4 and 16 nodes. The first row's measured figures are from another day.

## What was wrong

We expected memory to be the limit on 16 nodes. The profile said otherwise: two fifths of the cores' time went on spinning. A line of samples for each core, 100 us to a character, showed why.

- **The pacer left gaps for waits that were no queue.** A payload is stamped when the pacer releases it, and may then wait for a core to write it, or to read it. Both passed for congestion, and a gap
  may last four rounds, which is 8 ms in a row of 16. On a busy machine 5% of the payloads were held. The sender now subtracts its own wait, and a receiver has not caught up while any socket is held or partly read. That leaves 0.4%.
- **Slow calls shortened the pieces, and short pieces slowed the calls.** The rule had settled on 64 KiB. A message costs these kernels several times what the rule assumed.
- **One long yield ended all lending for 100 ms,** and it was often our own thread that had had the core. Yields now have a budget, and an I/O thread's work does not count.
- **The engine's thread took all the TCP work during staging from one rank,** and every fold waits for that rank. Ranks now take a break after each piece, except the one that is furthest behind.
- **Each I/O thread took whole turns,** so the engine's state moved between cores for every piece.
- **After all that,** the engine's thread still woke in the instant between staging and waiting, and held the engine for one turn of up to 5 ms. It now writes one payload at a time there.

## Each change by itself

On the old code:

| | 16 x 2 | 4 x 8 |
|---|---|---|
| before | 19.3, 20.8, 20.9 | 8.9, 9.3, 9.7 |
| splicing | 17.1, 18.8, 19.0 | 8.6, 8.8, 8.9 |
| huge pages, without splicing | 21.9, 22.7, 27.8 | 9.1, 9.2, 10.7 |
| both | 17.0, 17.4, 17.9 | 8.9, 9.2, 9.4 |
| both, no pacing | 14.6, 14.7, 25.8 | 8.4, 8.6, 8.8 |
| both, pieces of 128 KiB | 16.1, 16.2, 16.5 | 8.6, 8.8, 8.8 |
| both, pieces of 256 KiB | 13.6, 13.7, 14.1 | 8.1, 8.2, 8.5 |
| both, reads before writes | 24.3, 24.5, 26.1 | 9.2, 9.3, 10.1 |
| both, no I/O threads | 15.6, 15.6, 15.7 | 10.3, 10.9, 11.3 |
| both, three stripes in place of those, 64 KiB | 16.4, 16.5, 16.6 | 9.2, 9.8, 10.0 |

On the new code, with one change undone. It also has the one-pass sums and the streamed copies, and lacks the last item of the list above.

| | 16 x 2 | 4 x 8 | 8 x 1 | 32 x 1 |
|---|---|---|---|---|
| before | 18.5, 20.2, 20.9 | 9.1, 9.7, 9.7 | 8.6, 10.3, 11.4 | 28.7, 28.9, 34.9 |
| MPI | 16.0, 16.1, 17.3 | 11.2, 14.4, 16.8 | 9.2, 9.5, 9.9 | 23.3, 24.1, 27.1 |
| new, two pieces for each node | 13.2, 13.6, 15.0 | 7.4, 8.0, 8.2 | 8.4, 8.8, 10.3 | 19.2, 20.4, 21.7 |
| no splicing | 15.3, 16.6, 16.8 | 8.4, 9.5, 9.6 | | |
| no breaks | 12.8, 12.9, 13.8 | 7.6, 8.9, 9.0 | 7.0, 7.4, 8.9 | 19.0, 20.9, 21.0 |
| every I/O thread takes turns | 12.4, 13.0, 14.9 | 7.4, 8.7, 8.8 | | |
| no pacing | 13.2, 13.3, 15.4 | 7.7, 8.2, 8.3 | | |
| pieces of 64 KiB | 13.4, 13.8, 14.9 | 7.2, 8.1, 8.5 | | |
| pieces of 256 KiB | 11.9, 12.0, 12.8 | 7.6, 7.6, 8.9 | 7.1, 8.9, 9.3 | 16.8, 18.5, 19.4 |
| with huge pages | 12.5, 13.3, 23.9 | 7.4, 8.2, 9.9 | 7.0, 7.2, 8.0 | 20.2, 21.2, 23.4 |
| a lone rank reads or writes one payload a turn | | | 11.3, 11.6, 11.8 | 21.5, 23.4, 23.7 |

Pacing now costs nothing. Breaks and a single driver gain 8% each on nodes of 8, which is barely beyond the noise, and nothing on nodes of 2. A lone rank is better off without breaks.
Where a send is most of a hop and the link is fast, the rule now gives each node one piece. A modelled link of 10 Gb/s would lose 8% by that, and nothing by two.

The final code has not been timed on that machine. On six cores of a busy Zen 4, before and after, with all else that changed meanwhile:

| | 3 x 2 | 2 x 3 | 6 x 1 | 3 x 2 at 2 Gb/s | 6 x 1 at 2 Gb/s |
|---|---|---|---|---|---|
| before | 6.4, 6.6, 6.8 | 4.2, 4.3, 5.3 | 9.0, 9.0, 10.2 | 23.6, 23.7 | 28.3, 28.9 |
| after | 5.4, 5.4, 5.7 | 3.8, 3.9, 3.9 | 7.8, 8.2, 8.5 | 22.8, 22.9 | 27.3, 27.7 |

## Splicing

[An earlier try](several-cores-at-the-link.md) found that `sendfile` only moved the cost. It does move some: whoever next writes those lines must take them from the reader's cache. But a result is read by fifteen peers
from the same pages, and payloads are now stored past the cache. Bare sockets on all 32 cores, us for 4 MiB in pieces of 124 KiB, to write the payload + send + receive:

| | each peer its own piece | all the same piece |
|---|---|---|
| `sendmsg` | 1,108 + 3,316 + 2,194 | 40 + 2,315 + 2,022 |
| `sendfile` | 880 + 1,260 + 2,502 | 126 + 962 + 1,110 |
| the same from huge pages | 931 + 1,099 + 2,401 | 126 + 807 + 986 |
| `vmsplice` | 851 + 1,132 + 2,517 | 130 + 822 + 1,181 |

`vmsplice` would need a pipe that keeps what a full socket has not taken. `sendfile` has no state, but raises `SIGPIPE`, which is held back around it.

Pages that the kernel refers to must not change. Resending demanded that already, and a body that does change fails its digest and is withdrawn. A page that is freed stays the kernel's until it has been read, so no other
process can come to own it. `tests/net/splice_test.cpp` tries both. No card has been tried, only loopback and veth.

## What was not built

- **No staging on a node of one rank.** A program's buffer may not be spliced, since it is given back while the kernel could still refer to it. So the choice is between staging and splicing, 0.9 + 1.3 ms in the table above, and
  the kernel's copy, 3.3 and a pass to hash. Staging wins, and needs no way to call a frame back. Receiving straight into the output might still save a tenth. It needs a way to take a place away from a parser.
- **Huge pages,** by `MADV_COLLAPSE` ("experiment: collapse a communicator's shared memory into huge pages"). They gained up to a quarter on 6 or 8 nodes of one rank, and nothing with every core busy. Some runs were far worse,
  presumably for collapses in timed steps, and partials lie so far apart that a node of 8 would need 28 MiB more.
- **Stripes in place of I/O threads.** Three were no better on nodes of 8, and want short pieces, of which a row of 16 has too many.

## What is left

On 4 x 8 a core copies for 2.7 ms, sums for 1.2 and is in the kernel for about 1.3. The rest is waiting: half a millisecond for the halo, the first and last pieces' hops, the commit, and the slowest of 32 cores.
On 16 x 2 the kernel's work for each 64 KiB packet, through veth, a bridge and back as an acknowledgement, is the largest item.

# A checksum on every frame

**Decision.** Every frame over TCP has a 64-bit XXH3 checksum, and a damaged one is sent again. TCP's own let one changed byte give a wrong sum. It costs 2 to 3%.

## The problem

An outside check changed one byte in a TCP packet, with a firewall rule that left TCP's checksum valid. In 29 of 32 jobs the sum was wrong and the call returned `LC_OK`.
We had trusted TCP. Its 16 bits miss one damaged packet in 65,536 at best, and all that are damaged where a card or a tunnel computes them anew. Datagrams were safe
already, since each has a MAC.

## Choices

**XXH3, 64 bits.** It needs only a header, so the preloadable library gains no dependency. Debian's build of it has no run-time dispatch, so we compile it three times and choose at
start. GB/s on one core of a busy machine, in pieces of 128 KiB, one run:

| | in the core's cache | in the shared cache | from memory |
|---|--:|--:|--:|
| SSE2 | 14 | 14 | 14 |
| AVX2 | 47 | 44 | 21 |
| AVX-512 | 61 | 44 | 14 |

We did not try CRC32C, which has half the bits, or the BLAKE2b that we use for datagrams, which is slower than a 10 Gb/s link.

**Three checksums a frame,** for the prefix, the head and the body, which with the acknowledgement take the prefix from 12 bytes to 48. One would be shorter, but a damaged length would
then leave the receiver waiting for ever, and a damaged head would choose where the body lands.

**In front, not behind.** A trailer could be computed while the bytes are written. But it would also vouch for memory that was overwritten while the frame waited, and it could not be shared.
A payload now remembers its checksum, also the one that it arrived with. So a result is hashed once where it is made and once on each node that receives it, however many it is passed on to.

**One pass at the receiver,** when the last byte has landed. A piece fits in the cache that the kernel has just copied it into, so a running state would save nothing.

A result still lands in its final place, before it is verified. That is safe because nobody reads a piece until it is marked as stored, and a piece that is stored is never used as a landing place.

Over libfabric, bodies go unchecked only on `verbs`, `efa` and `cxi`. What happens to a damaged frame is in [reconnecting.md](reconnecting.md).

## What it costs

The aim was 3% of a step. We meet it on slow links, and **where the cores are the limit we are at it or above it.** All figures are real, for a 4 MiB vector in private buffers and pieces of 64 KiB, nobody late, agreed
completion. Each table is from one binary, with the bodies' checksums switched off by a throwaway patch, run in turn.

Eight nodes of two ranks and two cores each, on a quiet 32-core virtual machine; mean step in ms:

| Links | Without | With | Cost, of the medians | of each pair |
|---|---|---|--:|---|
| Loopback | 12.5, 13.7, 13.8, 13.0 | 13.0, 13.6, 14.4, 13.7 | 2.0% | -1 to 5%, mean 3.1 |
| 10 Gb/s | 16.4, 16.7, 16.4, 15.5 | 16.4, 17.0, 17.4, 16.5 | 2.2% | 0 to 6%, mean 3.6 |
| 2 Gb/s | 34.5, 36.0, 34.5, 34.3 | 35.1, 35.4, 35.6, 34.5 | 2.1% | -2 to 3%, mean 0.9 |

Two such nodes on a busy machine, six runs each; mean step in us, median and range:

| Links | Without | With | Cost |
|---|---|---|--:|
| Loopback | 5,946 (5,770 to 5,991) | 6,346 (6,120 to 6,550) | 6.7% |
| 10 Gb/s | 6,965 (6,774 to 7,149) | 7,297 (7,020 to 7,463) | 4.8% |
| 2 Gb/s, before the prefetch below | 18,666 (18,134 to 18,924) | 18,683 (18,262 to 19,024) | 0.1% |

In a profile XXH3 had 3% of all the cores' time, but all of it is on the engine's core, which the step waits for. A quarter of it comes back, because the kernel's copy then finds the bytes in
cache. It ran at about 22 GB/s on average, so we infer that the sender's pass, over bytes that another core wrote, is most of it. Prefetching 4 KiB ahead took the rate from memory from 14 to 17 GB/s, and is kept.
Before that, two series gave 3% and 15% on loopback, and 2% and 9% at 10 Gb/s: the machine's other load matters as much. The next step would be to hash a partial sum on the core that makes it, while it is in that core's cache.

The simulator charges it on machines that copy payloads, at 40 GB/s unless `calibrate` has measured it. On `tcp-10g.toml`, with 64 ranks and nobody late, the step goes from 8,389 to 8,403 us (*modelled*).
It does not count the prefix's bytes, and never did.

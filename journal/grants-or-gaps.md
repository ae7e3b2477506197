# Grants, or gaps that the senders leave

**Decision.** A sender that finds one receiver's payloads delayed far more than usual leaves gaps between them. This replaces [the receivers' grants](pacing.md),
whose last commit is 78c47f4. It needs no messages on a fabric, was level or quicker wherever we compared the two, and also sees results that carry no stamp.

## The problem

Grants were only for other people's traffic, and only where a round trip was short. We needed something for a receiver behind a shallow queue, at any round trip.
Also, a result now crosses a fabric as a bare write, so its receiver cannot time it, and half of the traffic became invisible to grants.

## The two designs

- **Receiver-driven** (78c47f4): the grants at any round trip, and a sender that has lost packets asks for them by itself.
- **Ordered and spaced** (083f98d, kept): nodes already go round their receivers in different orders, so few reach one at once unless it is slow. The gap is four times
  the part of a delay that stands out, and four rounds at most. On a card, such a receiver also has only one payload in flight.

Both have the [rate limit](dropping-queues.md). Modelled: 1,024 ranks on `karsvik.toml`, 32 KiB pieces, a fifth of the engine's costs of that hour, bursts eight times as
frequent as in the public workloads, one seed. Mean step / the 99th percentile of another communicator's 8-byte sums (the *victim*), in us:

| | `karsvik` | `bursts` | `slow-link` |
|---|--:|--:|--:|
| no pacing | 1,528 / 152 | 1,489 / 147 | 1,712 / 197 |
| the backlog limit alone | 1,532 / 111 | 1,478 / 135 | 1,493 / 143 |
| grants | 1,514 / 78 | 1,491 / 119 | 1,368 / 90 |
| gaps | 1,516 / 90 | 1,467 / 127 | 1,364 / 74 |
| **gaps, and one in flight when it is overdue** | 1,512 / 82 | 1,428 / 113 | 1,362 / 76 |

Real, exposed ms. The namespaces are 8 nodes of one rank on 8 cores, with hidden queues of 256 KiB at 1 Gb/s. The machines are 32 with two cores, and 128 KiB pieces.

| | 4f2490f | grants | gaps | neither |
|---|---|---|---|---|
| namespaces, nobody late | 87, 82, 83 | 88, 83, 83 | 78, 82, 78 | |
| packets dropped at the receivers' ports | 1,345 to 1,466 | 1,789 to 1,826 | 351 to 482 | |
| namespaces, `karsvik` stretched | 63, 63, 59 | 63, 61, 66 | 57, 58, 62 | |
| machines, no cap | 47, 51, 51 | 56, 55, 58 | 63, 57, 55 | 50, 52, 46 |
| machines at 400 Mbit/s | | 261 | 219 | 191 |

**In a tunnel both do harm.** Delays there come from waiting for cores, and a payload that is held is one of two for its receiver. So in a tunnel a gap takes a lost packet
to that peer as evidence, which gives the last column.

## What failed

- *A fixed number in flight for each receiver.* One gave the victim 82 us where grants gave 65, and would ruin a job of two nodes. Two gave 102.
- *Holding only while a payload is overdue.* No gain at all: everything that was held left at once on the acknowledgement. A gap that lapsed after a time had the same fault.
- *A gap that adds up the excesses.* The victim did well, but the step was 50 to 110 us longer.
- *A ceiling that is a multiple of the usual delay.* The gap that is needed grows with the number of senders, so it is counted in rounds.
- **We let the usual delay be learnt from the first payload on.** Before the link is known a delay comes out as 1 ns, the quartiles started there, and for many steps everything stood out.
  A modelled rack at 10 Gb/s took 12.3 ms exposed where unpaced takes 7.8. It takes 7.8 since b09f205, and sockets now have a fence four times as wide.

## The victim

The goal is a third of its unpaced 99th percentile.

**Real: met, in the one case that we ran.** 8 namespaces at 1 Gb/s with deep queues, `karsvik` stretched, b09f205, three alternated runs, in ms:

| | exposed | the victim |
|---|---|---|
| unpaced | 44.3, 45.0, 44.2 | 22.6, 21.3, 21.4 |
| 4f2490f | 43.9, 43.8, 43.9 | 16.8, 18.1, 14.5 |
| now | 43.9, 44.3, 45.0 | 7.0, 6.9, 6.9 |

**Modelled: missed, and with the engine's true costs pacing does nothing for it.** At 2,048 ranks it takes 459 us paced and 442 unpaced; with 0.3 of those costs and 32 KiB pieces, 143 and 152.
With full costs the engine is the limit, not the link. So the backlog never fills, a turn sends all that is ready, and the victim waits for that at each hop.
A trial that ended the sending after two payloads, or six, cut the 459 to 238, or 319. But the step without a victim grew from 1,731 us to 1,807, or 1,775, so it was dropped.

# Who verifies a body that has landed?

**Over a fabric, whoever the receiver chooses. Over TCP, the core that has read it.** The contract is `src/net/landed.hpp`.

## The problem

An engine copied each long body out of its slot and hashed it. On the rig that was 12.5 of the 19.7 us that receiving a contribution took, on a Xeon, while the node's ranks waited.
To give that work to a rank, the transport must let go of a body that it has not verified, for as long as that rank may be paused. `models/slot.pml` has the rules.

The transport's part gains nothing by itself: a receiver that keeps no body gets each one copied and verified at once.

## The seam

These were weighed by reasoning, and only the choices were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who delivers a kept frame? | The receiver. The head is decoded once, and an addend can be counted before it is verified. | `on_frame` after the settlement. It needs a copy of each head, and does not serve a body that is only ever summed. |
| How does a damaged body come again? | Under the same number, verified, in the transport's own memory. | As a new frame. The receiver would have to match it to a parked sum by its head, and keep the detour from a place that a paused rank may still write. |
| How is the acknowledgement held back? | The serial counts as taken, and stands in a short list of withheld ones. | Taking the serial at the settlement. Every packet that passed a kept body would open a gap, and each gap allocates. |
| What does a settlement do? | Only what cannot fail, so destructors may settle. Grants and second copies wait for the next poll. | Sending from within it. |
| What bounds the kept slots? | They count towards the share. Beyond it a peer has one slot, kept or not. | Taking at once when slots are short. That puts the copies back on the engine just when it is busiest. |

Three things were not in the first design.

- **A request for an acknowledgement** may come while the body is kept. The answer then stops short of it, and the sender would wait up to two ticks, or 100 ms. The link remembers the request.
- **A paused rank** would have kept its peer on TCP, for every communicator, since one withheld serial holds back all later ones. The serial is released once the detour's copy is at hand.
- **A guessed mark** makes a body land before all its bytes have. We first let such a body count as damaged, and left it to the detour. But then a stranger can put a link on TCP for good, and
  `NoGuessedMarkBeforeItsWriteHasLanded` never ended with a receiver that keeps bodies. So a damaged body keeps its slot, and the link looks again when the mark comes again.

## TCP

The kernel copies a body to its place, so only the hash is left to hand over. A small program read bodies from a loopback socket. In alternate rounds it hashed each itself, or told a
spinning core to, through one counter. That is the cheapest hand-off there can be: the library would add a claim, a collection and a later acknowledgement.
Medians in us, of three runs on a shared virtual EPYC, with 2,000 rounds each way for one body and 200 for 4 MiB:

| | one hash, by the reader | by another core | the round, if the reader hashes | if another does |
|---|--:|--:|--:|--:|
| 32 KiB | 0.71, 0.46, 0.71 | 1.57, 1.50, 1.44 | 16.9, 14.3, 15.1 | 16.7, 15.2, 15.0 |
| 64 KiB | 0.82, 0.81, 0.81 | 2.66, 2.45, 2.35 | 18.4, 12.3, 17.8 | 22.2, 13.7, 19.9 |
| 128 of 32 KiB | 0.68, 0.46, 0.46 | 1.37, 1.31, 1.32 | 1,381, 813, 1,219 | 1,387, 817, 1,227 |
| 64 of 64 KiB | 0.85, 0.82, 0.82 | 2.60, 2.30, 2.23 | 1,195, 879, 773 | 1,230, 888, 783 |

Another core pays two to three times as much, and the reader is no quicker for being spared 4 to 7% of its work. We suppose that its next copy must take the lines back.
So TCP never calls `on_landed`, and its streams have no unverified frames to acknowledge or resume around. Hashing an addend inside its sum, by a core that must fetch it anyway, was not measured over TCP.
It could spare the reader those 4 to 7% at most.

## Writes with one source

A write had two sources, the body and its trailer, and handed its mark over as completion data. By their source code, cxi takes neither, efa turns such a write into packets, and psm3 misplaces the second source.
A trailer cannot lie behind its body, since pieces are adjacent and each peer needs its own. Copying both to one buffer would put the bytes back on the engine.

So on those providers, `Port` posts two plain writes, and sends the mark in a packet once both have been delivered. The format is unchanged, and nothing above `Card` knows. It costs three operations for a body, and a round trip before the mark leaves.
None of the three could be run, so that has no figure. It is tested on `net`, behind a stand-in that has cxi's limits. Sending the trailer in that packet would save an operation, and a provider that orders sends after writes could save the round trip.

## Left

A body that is longer than a slot is sealed stretch by stretch, so the sending engine hashes it again. Sealing only the whole would spare that, but no stretch could then be acknowledged before the last.

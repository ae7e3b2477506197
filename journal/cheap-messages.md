# How cheap can a message over a fabric be made?

**Decision.** The link keeps its slots, grants and marks. It has one seal for a message at each end, flat records, and no allocation. A piece takes a third fewer instructions.
**But an end of a message still costs 4.3 to 4.7 us on the rig, where we wanted 1:** [the figures](#where-that-leaves-the-step) are at the end. We had guessed wrong. The time is in cache misses, which are spread evenly.
Ranks do not receive, a node keeps its three engines, and their pieces now have 44 KiB.

## The problem

A prototype with every check spent 0.6 us on an end of a message, and the library 4.4. We took that for waste: seven SipHashes and two more digests for a piece, an allocation for each frame, and look-ups.
Callgrind gave the instructions, and `benchmarks/rig/profile_turns.py` the time of each function in the running job.

## What was changed

Instructions for one piece, between the provider and the protocol, by Callgrind on a node of three ranks among 33 nodes. They include the pacer's note of an arrival, and the coding of the head.

| | to send | to receive | to settle its take |
|---|--:|--:|--:|
| Before | 4,100 | 3,700 | 520 |
| One seal (83e018fe) | about 2,850 | about 2,900 | about 165 |
| Flat records (a1daf020) | 2,400 | 2,650 | 155 |

The middle row was not run by itself. It is the first without the hashes that went.

- **One seal.** The trailer carries the body's digest in the clear, as a frame over TCP does, and one keyed digest covers the trailer. The password is fixed for each direction, which also names the receiver.
  A mark is the grant's ticket, whose count starts at a secret. A guessed mark was always harmless. We gave up only what held against somebody who reads the traffic, and nothing is promised against them.
  Plain SipHash of the whole would have done for a trailer, but we estimate 3 us for a packet with a short vector.
- **Flat records.** A frame is one line in its link's ring, and a write and a landing are one line each. A grant names its link.
- **Fetching ahead** (9104e210). A peer's link, its pacer's record and its node's number were one miss after another, and are now asked for together. It was not measured alone.
- **No search of the registrations.** Bodies turn up in new places for dozens of steps, and each walked a list of a thousand. That was 89 us of about 2,000 in the steps that the rig measures, and nothing in a long run.
- **Idle communicators are parked** (b6166c66). An 8-byte sum between two nodes took 111 us beside 5 idle ones and 405 beside 500. It now takes 88 and 69, on the same four busy cores.
  A flag in each communicator says whether to ring. One shared bit for both would have let a rank that dies halfway silence another communicator.

## Why that is not enough

At full speed, a result that lands takes the engine 1.9 us. Its trailer is a miss to memory, of 0.3 to 0.5 us with the walk of the page tables. Posting the take and collecting it each move a line between dies, at about 0.2 us.
So those three alone take nearly the 1 us. The prototype had no provider, pacer, acknowledgements or hand-off, and ran on one Xeon die. No function has over a tenth of the rest.

A third of what the rig showed was [its own slow motion](stale-turns.md).

## What was not built, or did not help

| | |
|---|---|
| A fixed ring of slots for each peer, freed by acknowledgements | Grants ride on other messages, at about 70 instructions an end. Packets of the transport's own are 4% of the messages in the model. A ring must also stop at a slot that a paused rank holds, where a grant passes it. |
| The trailer in a packet behind its write | Verbs posts two operations anyway, so that would spare it the miss, and there would be no marks. Software providers would pay a second system call. It is the next thing to try with real cards. |
| Slots on huge pages, by `MADV_COLLAPSE` | In a small program a cold trailer took 290 ns for 420, and a cold body no less. Collapsing took 5 ms for 2 MiB. |
| Mapping slots ahead | Built, with the ranks' other pages. A rank's first copy out of a slot took 11.2 us, and later ones 3.5. |
| Link-time optimisation, with `-fno-plt` | With stale turns counted it gained nothing. Without them it is worth a tenth: 4.3, 4.0 and 3.9 us an end against 4.5, 4.7 and 4.3, and an empty turn 0.38 against 0.57. We saw that too late to change the build, whose planted bugs and clang-tidy it would upset. **It is the first thing to do next.** |
| Verifying addends inside their sums | Not measured again, and `Transport::is_sound` has gone. It adds to the engine's bookkeeping, which is still the limit. |

## Should ranks receive? Is one engine enough?

*Modelled:* `karsvik`, 1,024 ranks, seed 231, 4 steps after 12, rows of 8. The table is made up: the engines' costs are about those of a good hour, 1.7 to 3 us a message and 1 a turn, and the ranks' are better than measured.
Where ranks receive, the engine pays nothing for a body that lands, and the ranks pay the same for it. On slow cores every cost is doubled, and memcpy halved.

| us | three engines, 44 KiB | one, 64 KiB | three, on slow cores | one, on slow cores |
|---|--:|--:|--:|--:|
| That table | 1,704 | 1,887 | 2,548 | 2,745 |
| Ranks receive | 1,679 | 1,749 | 2,609 | 2,446 |
| The engines' costs times 0.75 | 1,643 | 1,684 | 2,414 | 2,384 |
| and ranks receive | 1,639 | 1,661 | | |
| Times 0.3 | 1,546 | 1,550 | 2,251 | 2,142 |

**Ranks do not receive.** Beside three engines it gains 25 us at best, and loses on slow cores. Beside one, it gains about what two more engines do. It would put the seals, the serials and the places in shared memory.

**One engine is not enough.** The made-up tables left that open, so each was measured with its own pieces: see the last table. One engine is 120 to 450 us slower, and 110 to 850 on slow cores.
It would be level once the costs are about a third of the made-up table's, and stripes could then go.

## Pieces of 44 KiB

The same model, after 8 steps, with three engines:

| the engines' costs times | `karsvik` at 32, 44, 64 KiB | `one-late` | `calm` |
|---|--:|--:|--:|
| 1 | 1,798; 1,700; 1,686 | 1,807; 1,690; 1,666 | 1,691; 1,647; 1,660 |
| 0.7 | 1,645; 1,616; 1,649 | 1,628; 1,585; 1,603 | 1,560; 1,565; 1,596 |
| 0.4 | 1,552; 1,566; 1,605 | 1,512; 1,520; 1,551 | 1,488; 1,502; 1,536 |

44 KiB is within 25 us of the best everywhere, and 32 KiB pays only at costs that we do not have.

The library's own plan has rows of 32, and so no stripes, until it knows the round trip, which takes seven steps. So `karsvik` reads 1,894 us after 8 steps of warm-up, and 1,787 after 12.

## Where that leaves the step

32 cores of a virtual EPYC (family 25, model 1) with nothing else of ours. Three runs in turn of `benchmarks/rig/engine_costs.py`, without stale turns. The new code is d64b9585, which also has others' work on the protocol and the ranks.
Each table was played by its own build: 8,192 ranks, rows of 8, seeds 231 to 233, 4 steps after 5.

| us | b27c3296, 32 KiB | new, 44 KiB | new, one engine, 64 KiB |
|---|--:|--:|--:|
| An end, all told | 5.4; 4.7; 4.4 | 4.5; 4.7; 4.3 | 4.5; 4.6; 3.6 |
| The engines, in a step | 3,657; 3,184; 2,998 | 2,462; 2,522; 2,326 | 1,864; 1,909; 1,502 |
| Sending, receiving a control message (medians) | 3.8, 3.4 | 2.9, 3.0 | 2.8, 2.9 |
| A contribution | 4.2, 2.9 | 4.0, 2.9 | 4.0, 2.4 |
| A result | 2.6, 2.5 | 2.2, 2.4 | 2.5, 2.8 |
| A halo | 5.0, 4.2 | 3.0, 4.3 | 3.8, 4.0 |
| A turn; an empty one | 1.3; 0.57 | 1.0; 0.55 | 0.7; 0.45 |
| A take, in copies | 2.1 | 1.1 | 1.1 |
| **`karsvik`, modelled** | 2,392; 2,209; 2,262 | **2,171; 2,099; 2,129** | 2,622; 2,514; 2,250 |
| the same table, played with 32 KiB | | 2,331; 2,303; 2,322 | |
| `calm` | | 2,075; 2,032; 2,064 | 2,575; 2,486; 2,166 |
| `karsvik` on slow cores | | 3,568; 3,641; 3,502 | 4,417; 4,239; 3,616 |

**So a piece's own cost has hardly fallen, and the modelled gain is mostly that of the longer pieces.** The takes' gain is from streaming and mapping ahead, not from this page.
On a starved host, a1daf020 had read a fifth less than b27c3296 for every kind of piece, both at 32 KiB, and at full speed [3.5 against 5.4](stale-turns.md). We do not know why this run shows less.
Fewer pieces share each cold start, which may explain some. And the fetching ahead came in between, and was not measured alone: it had dropped the fetch of a trailer's room at each send, which is back. A rank's claim also reads 2.8 us where it read 1.8.

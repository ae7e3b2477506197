# What do sealing and takes gain, each alone?

The pages on [sealing](makers-seal.md) and [takes](ranks-verify.md) have figures from busy cores, which left a loss over TCP open. These are from 32 cores of a virtual EPYC (family 25) that ran nothing else.
**The modelled step falls from about 3,400 us to 2,400, nearly all by takes. The real step over TCP is level.** No answer was wrong.

## Modelled

Each run measured one table with `benchmarks/rig/engine_costs.py`, and played `karsvik` with it: 8,192 ranks, seed 231, 4 steps after 8. A star marks a run in which the rig warned of slow peers.

| us | runs | an end of a message, besides bytes |
|---|--:|--:|
| before (669758d4) | no figure; 3,501; 3,413 | 7.5*; 7.2; 6.7 |
| makers seal (638001b7) | 3,665*; 3,218; 3,279 | 8.4*; 6.2; 6.7 |
| and ranks take (989cd1c2) | 2,616*; 2,378; 2,420 | 4.9*; 4.5; 4.5 |
| and sums verify their addends (removed; see 88fe0e1f) | 2,546; 2,645; 2,504 | 4.2; 4.3; 4.1 |

The first and third rows took turns on one machine. The first run of the first row was starved by its host and timed out. The other rows had machines of their own, so sealing's 200 us is uncertain.
Tables of the same code differ by up to 400 us in the step (2,197 to 2,616 in six). A target that is met by 50 us will need many more runs than three.

## Real

`latecomer bench`, 32 ranks, private buffers, emulated nodes over loopback, 50 steps at `--time-scale 10`. Exposed ms in the same runs. The starved one, which took up to six times as long, is left out.

| nodes | `calm`, before | after | `one-late`, before | after |
|---|--:|--:|--:|--:|
| 1 | 5.6; 5.0 | 5.3; 5.6; 5.1 | 2.9; 2.0 | 2.1; 3.1; 2.3 |
| 4, TCP | 12.2; 9.2 | 10.2; 10.1; 9.4 | 6.5; 6.6 | 5.8; 5.9; 5.0 |
| 16, TCP | 21.2; 20.7 | 21.4; 21.2; 20.3 | 19.0; 18.3 | 16.0; 18.7; 16.5 |
| 32, TCP | 32.1; 31.1 | 33.9; 30.6; 26.7 | 29.0; 25.3 | 29.5; 26.2; 24.9 |
| 4, libfabric's `net` | 13.9; 13.4 | 11.9; 12.1; 11.5 | 9.9; 10.6 | 9.1; 8.3; 8.1 |
| 16, libfabric's `net` | 23.2; 21.6 | 27.6; 22.0; 20.2 | 19.6; 18.5 | 18.3; 18.7; 16.3 |

So four nodes gain 12 to 19% over libfabric. Shared cores and capped links were not timed here.

## What is next

- Engines still have 5,300 us of work in a step, with next to no bytes. Receiving costs 5 to 9 us a message, and sending 0.1 to 3.4.
- Ranks have 13,000 us on the rig, where they had 7,600. A take costs 2.3 copies and a claim 2.1 us, so cheap messages alone will not reach 1,500.
- Engines still pack, and hash bodies that are longer than a slot.
- `Transport::is_sound` served only the sums that verified their addends. It [has since gone](cheap-messages.md).

# What need a step not build again?

**Decision.** All that depends only on the plan is kept. A steady step allocates no memory, which `runtime.steady_step_*` checks on one node and on several, over TCP and libfabric.
An operation takes over the schedule of an earlier one, a message takes 104 bytes where it took 264, and no count is atomic.
**That took about a tenth off the engines' time on the rig, and the goals of 0.4 us an end for these layers, and of 1 us an entry, a commit or a task, are missed.**

## The problem

An engine called `malloc` 164 to 361 times for a vector, and up to 34 times for 8 bytes. On warm caches that would not matter. But the allocator's code and bins
are used once a step, so they are always cold: one insertion into the agreement's `std::map` took 4.6 to 8.8 us, and one erasure 2.8.

We knew from a tracer. The library was built with `-p -mfentry -minstrument-return=call`, each hook stored the time stamp counter, and only turns that did something were kept.
Sampling had [misled us before](cheap-engine.md).

## What was changed

| | commit | |
|---|---|---|
| Counts without atomics | 37dfb965 | `Ref` is one word, and the count lies in the block. The simulator's threads shared payloads, so it now copies the sample of one that crosses nodes. |
| An operation is taken over | 81afd68f | Twelve retired ones are kept. One that is just the same has its schedule or halo exchange restarted. |
| Small messages | 81afd68f | Values, timings and halo lists lie in a pooled `Annex`, which all of a node's votes or commits share. A halo's list has only its own length on the wire. |
| Flat state | 81afd68f | The agreement has a ring of pooled instances. A sum's place is used again at once, a task holds its addends, and a stripe's pieces are a formula and not 128 bytes of bits. |
| Halos | 81afd68f | Each local rank has a place, so nothing is quadratic in ranks. A list is sorted only if the last one's order does not fit it. |
| Held payloads | e97cf987 | They lay in vectors that were shifted for each one. |
| Reports' values wait | 36eb937a | Up to 16 short partials are summed in one call, and a witness sums and rounds them in one. |
| The ledger's lines | 942083d3 | The plan's four lines are written only when they change. |

## What it gained

Nanoseconds for a call by the tracer, on a Zen 4 that was busy with other work: three ranks among 33 nodes, with one engine. Single runs, so differences of a third mean nothing.

| | with `Ref` | and 81afd68f, with relief's lists kept |
|---|--:|--:|
| a report or a vote, at a witness | 4,060 | 2,790 |
| of which finding its instance | 620 | 130 |
| a commit | 9,900 | 5,300 |
| of which retiring the operation, and freeing it | 3,900 | 360 |
| this node's report | 4,620 | 2,940 |
| a piece that has arrived, with what it sends on | 590 | 530 |
| a halo's rank, with its sends | 3,390 | 3,380 |
| a task, posted and collected | | 2,900 |

On a quiet EPYC, by `engine_costs.py` with its defaults, in turn. The second column has all but the first and last rows of the changes.

| | bd60f02c | with them |
|---|---|---|
| us of the engines in a step | 6,393; 5,737; 5,894 | 5,375; 6,227; 5,218 |
| us for an end, with everything | 9.6; 8.4; 8.7 | 8.1; 9.3; 7.7 |
| a control message received | 6.7; 5.8; 6.8 | 4.7; 6.1; 5.3 |
| the three operations' entries, arrivals and commits | 53; 54; 65 | 39; 46; 38 |

The second run of the second column waited 36 s for the host's cores. `Ref` was not timed alone. An earlier profile had given atomics 2%.

## What did not pay, or was not built

- **Pieces gained next to nothing.** Their path had no `malloc`, and what is left is one cold line after another. In slow motion 8 ms pass between two bursts, and a core's own lines have then left its caches.
- **A table of routes.** `goal_of` and `Grid::owner` take 45 ns together, and a table would be 16 more cold lines.
- **A hash in place of the operation** would save a piece's head 32 bytes. But a node may hear of an operation before it has entered it, and the check that both made the same call would be only probable.
- **A value within the message,** as a small buffer. With merged messages it needed 640 bytes.
- **Learning from a commit later.** It takes 2 us, and only the rank that drives waits for it. During the compute it would take a core from some rank instead.

## A trap

A member that `restart` forgets keeps the last operation's state. To check, make `Participant::make_active` never find its match: the simulator must then play exactly the same events.
It did, on `karsvik`, `slow-links` and `same-late`.

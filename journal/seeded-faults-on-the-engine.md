# Seeded faults on the real engine

**Decision.** `fault_sim` runs the library's `NodeEngine`, `Turn`, `TaskQueue`, `FoldBoard`, `OpView` and `Pacer`. Until now it drove each `Participant` through `TestNode`, so no seeded
fault struck any of them, just as the data path was to be rebuilt. The scenarios, the checker, the modes and the seed counts are unchanged. It found no bug in the library.

## Options

| Option | Why not, or what it costs |
|---|---|
| Put a `NodeEngine` inside `TestNode` | The protocol's unit tests assert exact times and counts of messages, and pack at random. They are about the `Participant`, and keep `TestNode`. |
| Use the node of `tools/sim` | It has samples in place of vectors, and an event loop of its own that cannot stop a process inside a step. |
| Use `CommDriver` | It needs real shared files, a watchdog thread and a transport. The [pause test](pauses.md) has those. |
| **A host of its own** (kept) | About 600 lines. The sums and the checks on results are shared with `TestNode`. |

Only the last was built.

## What is new in a run

- Ranks claim folds and tasks in their own processes, and read the addends only at the end of the work. So a rank that is paused or killed holds its claim.
- A quarter of the vectors are staged, a few pieces at a time. So are all on a node of one rank, as in the library. Sums go ahead in every mode.
- Envelopes pass through their wire form, with their stamps and merged messages. Each node draws its pacing: automatic, off, or a window of one piece.
- Half of the payloads are read only when they arrive, as by a card.
- The engine never wakes just in case, so a lost wake-up hangs the run. It may not ask about an operation that is over, nor end a turn without waking the ranks for a commit.

Halos, stripes and landed bodies are not played.

## Is it as searching?

Runs of the first 20,000 ordinary seeds:

| | `TestNode` | The real engine |
|---|--:|--:|
| Stopped a rank inside a step | 3,808 | 3,819 |
| Had errors | 8,412 | 8,458 |
| Left a rank in doubt | 1,520 | 1,543 |
| Had doubt beside success | 494 | 460 |
| Held a payload back | | 4,953 |

A seed takes about a quarter more time, and with `--shares` nearly half more (one run of 1,000 each, on a busy machine).

All 31 planted bugs are still found. **Two were lost on the way.**

A frozen node that passes on what it has summed was not found in 12,000 seeds. It needs a fold that is made after the inputs have been overwritten.
Pausing the engine used to bring that about, but now the other ranks folded meanwhile. So on half of the nodes the ranks leave all work to the engine. It then showed in 2 of the first 15,000 seeds of `--local`,
against 5 before. We expect fewer, since staged inputs cannot show it. After the next change its first seed is 2506, and was 3024 with `TestNode`. Both are among those that CI plays.

The pinned seed 12056526 no longer reached its case, a cut that nobody ran to see. With `TestNode`, a frame that came before its engine's rank had joined waited 10 ms, which kept the first call open until the pause.
We had let it be read as soon as the rank joined. It waits as before.

Eight more are planted in `NodeEngine`, and each is found within the first 100 seeds: an input sent before it is copied, a sum ahead that stands for too many ranks, a fold that is forgotten, a task's place given out twice,
tasks left to sleepers, messages merged across nodes or left held, and a commit that wakes nobody.

## Doubles

`--doubles` turns the calls of any mode into sums of doubles. Each call draws one of the nine kinds of `tests/support/hostile_values.hpp`, and half of the calls are then given 60 or 90% of zeros. MPFR makes the right sum.
The job and its faults are those of the seed. Without the option nothing changed: 300 seeds each of the plain mode, `--shares` and `--claims` printed the same counts and times before and after.

| Of the first 1,000 seeds | Packed a payload | Refetched a piece | Core-seconds |
|---|--:|--:|--:|
| plain | 340 | 225 | 4 |
| `--straggler` | 500 | 402 | 6 |
| `--shares` | 980 | 836 | 20 |
| `--claims` | 972 | 815 | 22 |
| `--butterfly --slices --local` | 438 | 0, since it truncates nothing | 6 |
| `--long` | 61 | 37 | 7 |

None failed. *A wrong guess:* that vectors of zeros would be packed by the library's own rule. It samples only pieces of 256 elements or more, and these have 64, so none was. The simulated node now answers that question at random, which also packs dense pieces, as a slow link does.

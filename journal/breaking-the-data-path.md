# Breaking the data path

A tester who wrote none of it read the keyed hash's callers, sealing by makers, kept bodies, takes and the sums that verify their addends, and then ran real jobs against them.

**One fault was found.** It was in the verifying sums, before any call of the library could reach them. Sealing and takes gave no wrong answer, hang, crash or late error.

## The fault: tiles on the caller's stack

A sum runs on the thread of whichever rank waits. The verifying sum kept 100 KiB of tiles on that thread's stack.

| | Stack used by `lc_allreduce` | From a thread with 128 KiB |
|---|--:|---|
| The release | 50 KiB | right |
| Verifying sums | 149 KiB | `LC_OK` with thousands of the program's input values overwritten, or a crash |
| With 5fd830d1 | 51 KiB | right, and also with 64 KiB |

The frame stepped over the guard page, into the vector that was mapped below it. Our first try looked only for a crash, saw none, and nearly passed it.
The fix took the tiles off the stack, and built the sums with `-fstack-clash-protection`. That flag left again with the verifying sums.
As in the release, a sum keeps 32 KiB in one frame, which could step over the guard page of a stack under about 50 KiB. We did not try one so small.

## The jobs

Each has 3 to 12 ranks on 2 to 6 emulated nodes, mostly over libfabric's `net` provider. A step starts up to four operations: allreduces of narrow, wide, sparse or cancelling doubles
(private, in place or from `lc_alloc`), of floats and of integers, reduce, reduce-scatter, broadcast, allgatherv, and halos of 0 to 300 KB, some within a byte of a slot's size.
Ranks arrive unevenly, and wait, test or complete locally. Every element is compared with a reference in integers. Jobs differ in pieces, rows, engines and pacing, and a third of
the drawn ones run a second communicator on another thread. Most have new data in each step. The others repeat two steps, so that an old digest would fit.

The faults come through the hooks of `WorkTimer` and `TurnTimer`. A job may have several.

| Fault, in the first 179 jobs | Jobs | Outcome |
|---|--:|---|
| A third of a node's slots get one bit, 3,000 bits or all bytes changed, again and again | 99 | all right |
| Ranks sleep up to 450 ms in a take, a sum or other work, so that bodies also come over TCP | 73 | all right |
| An abort with bodies in flight, then a shrink or a rejoin | 24 | all right afterwards |
| A rank exits in a take or a sum | 15 | it is blamed within 0.27 s, and the others go on |
| A rank is stopped there, and resumes 2.5 s later | 10 | likewise, within 0.85 s |
| An allocation fails in an engine's turn, in 15 worlds each | 4 | its rank is blamed, and the others go on |

Single jobs tried forks, a straggler, nodes of one rank, `ulimit -l 0`, and `ulimit -f` and `-v` on both sides of the limits for sharing slots. `latecomer bench` checked the five baselines.
Of the 179, 164 had the verifying sums on top of takes, and 15 had takes alone. Another 81 passed on 1ca460bd, with takes alone, and 24 after 4d661f46 had removed those sums.

**Would the jobs have noticed?** With every body taken for sound, six of six failed within about a second, four with a wrong answer.

## Guesses that were wrong

| Guess | Why not |
|---|---|
| After a rejoin, the transport and the ranks count slots from different starts | A rejoin makes a new file. |
| A paused rank writes into a block of the shrunken communicator | A communicator's file never hands out space twice. |
| A malformed addend leaves an old digest in its task | The sum writes every digest, whatever it returns. |
| A fold is sent with an earlier operation's seal | The conditions for writing and for reading the seal agree. |

## The fault tests that changed

- **Seeded faults.** The checker, scenarios and seed counts are the same. One planted bug, a frozen node that passes on its sum, showed in 2 of 15,000 seeds against 5. Its first seed is still among those that CI plays.
- **The pause test.** Its earlier seeds keep their set-ups, and `src/net` is paused too. Few of the new seeds reached takes, for lack of cores or address space. That has been mended.
  They were cut from 96 to 24 for time, and a run must now see a damaged or a stalled read, where at first it needed both.
- **`tests/net` and its fuzzer** gained a key and further cases, and lost no check.

## Not tried

Real cards, Soft-RoCE, sanitizers, cuts of the network, and the hash's proof. The jobs ran on three cores and were told of more, so ranks seldom ran at the same instant, and engines still took most bodies.
The program was a throwaway, and is not in the repository.

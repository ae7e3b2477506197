# One engine for the runtime and the simulator

**Decision.** The runtime and the simulator run the same `NodeEngine`. Their two copies had drifted, and the model had been up to 27 us too kind.
The loop of a turn, which this page leaves written twice, [has since been shared too](shared-turn.md).

The protocol was shared from the start, but the code that drives it on a node was written twice, and the two had drifted. Every design is
judged first in the simulator, so each drift was a way to choose wrongly. 9e6d6f2 moved the driver to `src/engine`.

## What is shared

`NodeEngine` owns the participant, watches the open operations, posts and collects jobs, decides what to pack and hands messages to the
pacer. `OpView` decides which folds are due, and `rules.hpp` holds the order of a waiting rank's work, the spin times, the patience and the
window. The runtime and the simulator each implement three interfaces: the node's memory, its cores and its link.

The old simulator *pushed* notices to its engine, while the runtime *polls* shared memory. One had to give way. A real rank may be paused at any
instruction, so the runtime cannot have a queue that ranks write to, and the simulator now polls too. It does so only when a real rank would
have rung the engine's doorbell, and so plays no empty turns.

Two things are still written twice. One is the loop of a turn (poll, send, help, read, answer), some thirty lines on each side: the runtime's
blocks in the transport, and the simulator's must return at every cost. The other is who wakes whom, which is futexes on one side and
flags on the other. Resending and going round a cut path are now inside the transport, below the engine, and are not modelled.

## The model had been too kind

Modelled mean step in us on `karsvik.toml`: 8,192 ranks, library buffers, agreed, pieces of 16 KiB, rows of 16, six steps of one seed. "Before" is
2115440, the commit before. Runs of this length move by about 5 us for no reason.

| | karsvik | one-late | calm | node-late |
|---|--:|--:|--:|--:|
| library, before | 1,468 | 1,359 | 1,173 | 1,477 |
| **library, after** | 1,469 | 1,365 | 1,193 | 1,504 |
| fixed grid, before | 1,447 | 1,426 | 1,114 | 1,497 |
| **fixed grid, after** | 1,463 | 1,448 | 1,130 | 1,518 |

The old figures were wrong. To see why, I put each drift back in turn:

| with the old model's... | library, one-late | calm | node-late | grid, one-late | calm |
|---|--:|--:|--:|--:|--:|
| (nothing) | 1,365 | 1,193 | 1,504 | 1,448 | 1,130 |
| engine that is always a thread of its own, so that eight ranks sum | 1,365 | 1,186 | 1,488 | 1,439 | 1,133 |
| sender that hears of a payload as it leaves the card, not from the receiver | 1,361 | 1,188 | 1,498 | 1,435 | 1,126 |
| both | | 1,177 | 1,480 | | 1,119 |
| look at the ranks after every batch of messages | 1,363 | 1,190 | | 1,444 | 1,126 |

So two drifts explain three quarters or more. The first rank drives the engine while it waits, and is then spared from sums, which leaves
seven cores for them. And a card that reads payloads by itself knows only what has been acknowledged. The rest (jobs posted once a turn,
timers that do not wait for unread messages, sums ahead for every open operation) is within the noise here.

Note that the fixed grid lost more than the library on `karsvik` and `one-late`: its late node folds all eight inputs after the last has come,
on those seven cores. About 15 us of the library's lead there is thus new, and is owed to our own threading, not to a better schedule.

I suspected the rule that spares the driver, since a message costs so little on this machine. Wrong: without it the library takes 1,400 on
`one-late` and 1,229 when calm, and the grid 1,457 and 1,176. A link of 200 Gbit/s cannot do without its engine for the 8 us of a fold.

## Two faults of the runtime that the model then showed

**A baseline's rank took the engine with it.** The engine's thread resumes 200 us after a rank last drove it. Baselines had just learnt to return
before their sends have drained, and nobody sent those meanwhile: the calm grid took 1,340 us at 2,048 ranks, with exactly 200.0 of "patience"
on its critical path. A rank that leaves sends behind now hands the engine back. Real baselines had the same handicap.

I then forgot the same for the last step of a simulated run, which added 200 us over the number of steps to some means for half an hour
(b69bbbf). It showed as a p99 that was 192 us above the median.

**The pacer starved a link that counts until the acknowledgement,** as libfabric's does. It raises its limit when the backlog reaches zero, and
there a round trip's worth is always outstanding, even on an idle link. Calm at 2,048 ranks, with this share of a round trip left out:

| none | half | **one** | two |
|--:|--:|--:|--:|
| 1,206 | 1,168 | 1,168 | 1,174 |

At 8,192 ranks that is worth 34 us on `one-late` and 22 to the calm grid, but it costs the grid 19 on `one-late`. None of it has run on a real card.
Until a node has measured its link it still sends too timidly, which makes the first step or two slow.

## The late input without its copy

When a piece's early sum has gone ahead, its final fold only copied the late rank's input. The engine now sends that input from where it lies, if it is
a staged copy. A library buffer is still copied: a rank that has had an error may overwrite it while the link reads it, and another node
could then become ready with a wrong value. I expected 10 or 20 us. It gave none in the model (`one-late` with private buffers: 1,669 and
1,670; forced for library buffers: 1,365 both ways), because the copies run well ahead of the link. It saves a pass over the vector, and no more.

## What it cost

Real, 16 ranks as 4 nodes over loopback on a quiet 32-core virtual machine, private buffers, mean step in ms, three runs in turn:

| | before | after |
|---|---|---|
| calm | 15.2, 16.1, 17.4 | 16.9, 17.4, 16.0 |
| one-late | 15.4, 15.4, 17.1 | 14.3, 17.0, 16.0 |

The medians are 4 to 5% higher, but within the spread, which would hide a change of that size. Ten more pairs on a busy machine, 4 ranks
as 2 nodes, had medians of 15.3 (13.1 to 20.9) and 15.8 (12.4 to 20.4). Eight bytes on three ranks there take 2.6 to 2.8 us before and 2.5 to 2.8 after; as three nodes, 61 to 75 and 58 to 76.

The simulator ran 1.46 times the instructions, with 1.15 times the cache misses. [parallel-simulator.md](parallel-simulator.md) has its times.

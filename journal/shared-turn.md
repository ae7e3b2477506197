# One turn for the runtime and the simulator

**Decision.** The order of the engine's work is one small state machine, `engine::Turn`. The runtime takes its steps in a loop, and the simulator
lets time pass between them. They also share the lease that says when the progress thread takes over from a rank.

## The problem

[One engine](one-engine.md) left the loop around it written twice, because the runtime's blocks and the simulator's must return at every cost.
A cold read found six differences. That mattered little while a turn was free. Now that it [has a cost](engine-costs.md), both must count the same turns.

| | Runtime | Model, before | Now |
|---|---|---|---|
| The thread resumes | after 200 us to 2 ms, or 10 ms | after exactly 200 us | One `DriverLease`. The model works out the thread's looks at it. The 10 ms lease is deleted. |
| The engine's own sum | at once | in an idle turn | The shared turn made it at once. The mechanism has since been deleted. |
| Who drives | decided for each wait | fixed for the run | Both ask `rank_drives` at each wait, with the bytes in flight. |
| Sends are timed | if ranks have a core each | unless the machine has a `[stack]` | Deleted with [the loopback mode](expensive-sends.md). |
| Mostly zeros | eight samples | the true packed size | The model draws eight samples, and applies the same rule. |
| libfabric's pulls | yes | no | There are none. The model plays [the writes, offers and grants](pushing.md). |
| I/O threads | over TCP | no | **Still not modelled.** They do not run over libfabric. |

## Options

- **A coroutine** would read as straight-line code on both sides. But its frame is allocated for each turn, and an empty turn is all of 0.2 us.
  We did not build it.
- **One call for each message** would make the model's steps the runtime's. But the transport delivers a batch from inside one poll, so the runtime
  would have had to queue them again.
- **One call for each phase,** which we chose. The model pays for a phase's messages one by one before it takes the next step.

With no costs charged, the change moved the `karsvik` step at 1,024 ranks from 1,433 to 1,427 us (modelled, eight steps, with other work
of the same hour). That is within what such short runs move by.

## What still differs

- A task that a turn posts is visible to the ranks before the turn has been paid for: about 1 us early, at each level of the grid.
- The model's progress thread gets a core at once. The real one competes with a rank for it.
- The model plays no empty turns. News that finds the engine spinning pays for half of one.

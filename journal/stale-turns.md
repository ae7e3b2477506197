# What slow motion adds to the engine's costs

**Decision.** The fit leaves out *stale* turns, whose caches were cold only because the rig's clock runs 400 times too slowly. The engines' costs then read a third lower.
**That is a change of the instrument, and no gain.**

## The problem

After a third of the transport's instructions had gone, a piece that landed still cost 3 to 4 us. We timed every function of the busy turns, with hooks that GCC can put at each entry and return.
A function that reads one private line, which the same core had written for the message before, took 170 ns.

Completions are gathered for 20 us of the slow clock, so 8 ms pass between two bursts. A small program spins for a while, and then walks through 200 lines that it walked through before.
Nanoseconds for a line, as medians of 100 walks, on a virtual EPYC (family 25, model 1):

| after spinning for | 20 us | 200 us | 1 ms | 8 ms |
|---|--:|--:|--:|--:|
| with nothing else of ours on the machine | 7 | 16 | 26 | 176 |
| while the rig ran on the other cores | 5 | 2 | 12 | 158 |

So every burst began with its code and its data in memory, about sixty times in a step. An engine that runs at full speed meets that once. We suppose that the host's other tenants are the cause.

## Options

| | |
|---|---|
| Gather for longer | Not built. The pacer would see the delays, and a step needs many round trips anyway. |
| Have the rig touch the engine's lines before a burst | Not built. It would also warm what is used once a step, and is really cold. |
| Measure at full speed | Only eight small nodes fit on 32 cores, and their step takes 8 ms. It is kept as a check: `--slowdown 1`. |
| **Leave out the turns that slow motion has aged** | Chosen. |

A turn is stale if one of its events last happened over 200 us ago, but less than that by the slow clock. Every event is still charged, at the cost that it has in the other turns.
Turns that enter, arrive or commit always stay in, and so does the first of each kind in a step. The rule errs on the harsh side twice: those first turns now weigh double, and a fresh turn
still finds a peer's own lines aged.

## Before and after, on the same runs

Microseconds for each end of a message, all told. Eight ranks on the measured node, and three engines. The host took cores away during the runs among 256 nodes, which made them dearer than usual.

| | every turn | without the stale | at full speed |
|---|--:|--:|--:|
| b27c3296, 256 nodes | 8.6; 7.1 | 5.9; 5.1 | |
| a1daf020, 256 nodes | 7.3; 7.0 | 4.7; 4.6 | |
| a1daf020, 8 nodes | 5.1; 3.6 | 3.9; 3.0 | 3.5 |
| b27c3296, 8 nodes | | | 5.4 |

Among 256 nodes 43 to 48% of the turns were stale, and among 8 a quarter. Two more runs at full speed read 9.7 and 5.6, but had lost their cores in 9% and 3% of their turns, against 0.5% and 1.4% above.

**The check at full speed does not decide between the two columns:** its one good run lies within both ranges of the small job. It does show that the table for 256 nodes is still not too kind.
Single turns tell more. At full speed, the median turn with one landed result took 1.9 us, and one with only a finished send 0.4. Among all turns of 256 nodes they took 4.6 and 1.9.

## Another fault, and a wrong guess

**The rig answered to any provider's name.** The library asks for Slingshot's first, and so used two writes, a round trip and a packet for every piece. The fit charged the extra operations to control messages. See b27c3296.

It also fetches every packet of over 192 bytes by a system call, on the measured core. We expected that to spoil the caches, and carried up to 768 bytes in the rig's own memory.
Sending and receiving a control message then cost 6.0, 5.7 and 4.2 us together, against 6.1, 5.3 and 3.4. So that was left as it is.

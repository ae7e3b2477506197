# Small values, and the commit

**Decision.** A small value is summed on the agreement's own messages, so agreeing adds no round.

**Later:** the tree and the straight reports have since been [replaced](one-tree.md).

## The problem

An 8-byte allreduce should cost no more than recursive doubling, with an agreement on top, and a late
rank's value should not have to climb a tree.

## The design

Reports climb a tree of radix 16 at most (11, 11 and 9 for 1,024 nodes) to the three witnesses, and
the commit brings the result down. A leader that has heard nothing for a while, and lacks only
one or two, sends up what it has and tells those to go straight to the witnesses.

**The straight hop is a datagram, and a copy climbs the tree.** Any node may be the late one, so a
connection for it would leave each witness connected to every node. Nobody combines a straight
report, so reports at a witness are disjoint or identical, and naming one node of each is enough to
count it once. We had first planned a bitmap of nodes in every report.

**Leaders have no stand-ins.** The design wanted one for an absent leader. But the engine runs whether
or not its node has arrived, and combining ten reports takes it about 3 us (modelled). A late leader
treats its own report as a straggler's. For vectors, where the work is a thousand times larger, there
are stand-ins.

**A contribution waits until the node holds every earlier result**, and is then the acknowledgement.
The design allowed contributing first and acknowledging later. Results complete in order anyway, so
nothing could finish sooner that way, and it would need two kinds of report.

**Small is 256 bytes, with 1,024 unconfirmed at most.** A verdict must carry every small result that
some node may lack, and should fit a packet. [Longer results](short-vectors.md) have since been let in.

## Figures (modelled)

`karsvik.toml`, 8,192 ranks, one rank 400 us late, no halo and no vector, 30 steps:

| | mean step, us | above 1,100 |
|---|--:|--:|
| Latecomer, radix 16 | 1,115 | 15 |
| Latecomer, radix 32 (3 steps) | 1,118 | 18 |
| recursive doubling | 1,116 | 16 |
| binomial tree | 1,130 | 30 |

A wrong guess: that two levels of 32, as in the design, would beat three of 11. Each leader's 31
sends at 0.25 us cost more than the hop that they save.

After a vector the commit adds 23 to 42 us (modelled), because all 1,024 reports then come at once.
On 32 two-core virtual machines it took about 2.3 ms of 21, and radix 32 could not be told from 16.
The two directions have since been given [trees of their own](commit-trees.md).

## Somebody is last in every group

"A while" was one round trip. Beside a vector, an 8-byte allreduce on a second communicator then took over
100 us once in every step, with no bursts and no queue above 7 us. We had blamed the queues. Printing the slow
calls showed that they hit all nodes at once, when the links had just become busy. Reports then jitter by more
than a round trip, so each of 93 leaders may send two followers straight, twice each: up to 400 messages for every witness.

| a leader waits for | victim's p99, one-late | karsvik | 8 bytes alone: one-late | diffuse |
|---|--:|--:|--:|--:|
| a round trip | 117 | 125 | 1,115 | 1,132 |
| and as long as its group's reports have been coming | 74 | 82 | 1,115 | 1,124 |
| twice each | 45 | 82 | 1,115 | 1,124 |
| **four round trips, and that long** (fafcac3) | 45 | 76 | 1,115 | 1,124 |

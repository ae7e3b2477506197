# The agreement that closes a long sum

**Decision.** Over a card, votes descend a lopsided forest and pass through a node as they came. The agreement's rows are timed apart from those of short calls, and idle ranks keep them warm.
Modelled, the time from the last result to the commit fell from 121 us to 63. Its rules have not changed: a node reports only when it holds the verified result, and commits on all three votes.

## The problem

The script was made for datagrams, where every rank sends. Over a card one rank does. So each level down cost two rows that only shared out the sending, and then 32 writes in a row.
A trace of one step put 34 us on the way up to the votes, and 81 on the way down to the last node.

## The shape

Each node goes on writing until all know. If a hop takes as long as *h* writes, the nodes that know by the time *t* are *N*(*t*) = *N*(*t* - 1) + *N*(*t* - *h*), and a child that is told sooner gets a longer run of nodes.
With *h* = 7, 1,024 nodes take 34 writes' time, where two even levels take 76. Every witness's vote carries the result, which saves the row that left it out. Only the first is used, as before.

With the old table of costs this took `karsvik` from 1,652 us to 1,627. That is less than the 42 us which the last node gains, because **the step is set by the mean node's return:** the next late rank is anywhere.
In the best tree nearly all nodes learn at the very end.

| Not chosen | Why |
|---|---|
| The last report goes straight to the witnesses | About a tenth of the nodes are behind some burst, and none can know that it is the last. |
| Report before the result has come, and fetch it again after a failure | It would hide the node in a burst, worth about 100 us. But a success would no longer mean that every node holds the result. |
| Timings in a wave of their own, and empty reports and votes | Those would take the pieces' code, which is warm. But the commit must tell all nodes the same exposed time, which only the last report knows. Not built. |

## A wrong guess: that the table was fair to it

The replay had one mean for all takes of an agreement, and one for all rows that only forward. A node takes 31 reports and then one vote, so those means were of warm code. Timed apart on a busy machine,
a rank's first take cost 12 us for the table's 4, the last row of the pieces 13 for 2, and the report 11. **The published 1,648 us had been too kind.** The table now has seven more keys, and the simulator charges each rank's first take apart.

| Finding | Change |
|---|---|
| The last row closed 64 notices one by one, and seven players took each line from each other. | One claims them all before it publishes any. The node's own folds come before the results among its needs. |
| Before it found the report, a player walked the rest of every queue of the play that had just ended. | It skips that play. |
| A long sum's agreement has only timings, but went through the cipher. | It is taken as a piece is. Short values are still encrypted. |
| The pieces had emptied the caches. | Every sixteenth idle look fetches the script and its lines, and goes through a take and a sum that change nothing. |

The first three were not timed apart, nor on an idle machine before the change. The last was, in five alternating runs of the replay on an idle one, in us:

| | first take | report | sum |
|---|--:|--:|--:|
| without warming, 140 steps | 4.04 (3.82 to 4.42) | 2.93 (2.63 to 3.14) | 4.83 (4.51 to 5.08) |
| with it, 300 steps | 3.33 (2.59 to 3.95) | 2.66 (2.60 to 2.91) | 4.50 (4.14 to 4.64) |

By arithmetic that is about 3 us of the step, which is little for its 45 lines. A warm take costs 1.5 us, so most of the cold is somewhere that the rehearsal does not reach.

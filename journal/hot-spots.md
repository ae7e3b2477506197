# Two hot spots that only many slow nodes show

**Decision.** Late nodes do not report straight to the witnesses in a deep tree on a slow network, and a run of late nodes does not share one delegate. Both hot spots were found in the simulator.

**Later:** stand-ins and delegates were replaced by [substitutes](shares.md).

All figures are modelled exposed ms on the one-core virtual machines (`all-256.toml`), with pieces of 128 KiB and rows of 32, on one seed.
Neither change has been timed on real machines.

## Stragglers swamped the witnesses

With a rank late, the library took 73 ms on 4,096 nodes and 144 on 8,192, where the fixed grid took 48 and 50.

We suspected the pacer (139 without it), the grid's depth, and the 250 ms probe, which does fire in those steps but costs a node two messages. The run
record showed the whole critical path on node 0 instead. It received 973 messages in the step, where the mean is 105, and 855 of them were reports.

A leader that lacks only one or two followers sends them [straight to the witnesses](small-values.md). That was meant for the one late rank. But these
machines freeze for 30 ms at a time, so about one leader in five had such a follower, in the halo and again in the small sum. Their number goes with the
leaders', and at 4,097 nodes the tree gains a level: 256 groups of 16 become, at 8,192, 820 of 10. A report costs a witness about 0.13 ms of its
quota. Node 0 is also the root of the first piece, so everyone waited while it was frozen.

Going straight saves a few hops of 0.2 ms. So now nobody does if the round trip is over 250 us and the tree has more than two levels, which is over 256
nodes. Each leader decides alone, and waiting is what it always did with three missing.

| nodes of 8 ranks, one late | 256 | 512 | 1,000 | 1,024 | 2,048 | 4,096 | 8,192 |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 56.5 | 59.4 | 63.7 | 62.5 | 66.4 | 73.0 | 143.8 |
| after both changes | 56.5 | 59.4 | 63.5 | 62.2 | 64.0 | 66.0 | 69.2 |

At 1,000 nodes it did not bite in the model. Real machines are more uneven, and the bound there was 200 reports for each operation, or 80 ms of a
witness's quota in a step. A fast network still has the flood, at 0.25 us a message. Not tried: a budget of straight reports, and keeping roots off witnesses.

## A run of late nodes chose one delegate

We found this one by accident: 2 of 25 calm steps on 256 nodes took 405 ms, and the others about 130. In the one that we traced, a node sent 532 results
where the usual is 31. Nodes 0 to 15, one group of the commit's tree, had begun late together. A late node's first delegate was the next early node after
it, which for all sixteen was node 16. With many pieces each the later rounds spread the load, but large pieces leave one round. It needs only
several neighbours to be late together, so it applied to 1,000 nodes too.

A late node now skips as many turns as the late nodes between it and that neighbour will take. One that is late alone chooses as before.

| one rank a node | before | after |
|---|--:|--:|
| 256 nodes, calm (longest step) | 155 (408) | 127 (159) |
| 256, one late | 58 | 58 |
| the same with [trial freezes](tunnelled-machines.md#looking-again) in 1% of the time | 92 (414) | 79 (238) |
| and in 10% | 204 (517) | 150 (314) |
| 1,000 nodes, one late, the library's own plan; both changes | 63 | 57 |
| the same, calm | 140 | 136 |

On 1,000 nodes of 8 ranks, calm, this change alone gave 139 for 137, and both 137. On the Karsvik machine, `one-late` and `karsvik` at 2,048 and 8,192 ranks, and
`few-late` and `node-late` at 2,048, gave the same times as before to the nanosecond; `diffuse` gained 1 and 2 us.

The corrected prediction for the calm library on 256 machines, 143 against a real 157, owed its closeness to these steps. It is now 127.

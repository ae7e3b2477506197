# A shorter commit

**Decision.** The commit goes down a lopsided tree, reports of a long vector climb a wider one, and operations that are issued together share their messages. Little more can be saved.

**Later:** the two trees have since become [one](one-tree.md).

With our own code's cost counted, a send hands over a quarter, and the wider tree is only for pieces of 128 KiB or more: see [a cheap engine](cheap-engine.md).

All figures are modelled: `karsvik.toml`, 8,192 ranks, pieces of 16 KiB and rows of 16, unless they say otherwise.

## The problem

After the last node holds a vector's result, the commit took 23 us, and we hoped to find ten of them. We printed when each node reported,
when the witnesses voted, and when each node had the commit. Two things were not as we had thought.

- **It is the mean node that counts, not the last.** The next step waits for its own late rank, which is on any node. The mean node had the
  commit after 19.0 us: 8.3 up and 10.7 down.
- **Little of that can go.** A report needs 3.5 us to reach three witnesses. A broadcast to 1,024 nodes, with 0.25 us for a send and 2 or 3 for a
  hop, needs about 10.5 in the mean by the LogP model, so the even tree of 9 x 11 x 11 was nearly there already. The floor is about 14.

## What we changed

**The commit goes down a lopsided tree,** in which each send hands over a fifth of the nodes that are left. That is LogP's optimal tree for a hop
of eight sends, without a table. We expected to need the real ratio, and so a measurement that all nodes agree on. But divisors from four to eight
give mean times within 2.5% of each other at 1,024 nodes, and the ratio is 8 to 12 on Karsvik and 5 to 10 on tunnelled machines.

**A vector's reports climb a tree of twice the radix.** They do not come at once, as we had written earlier: the last piece reaches the nodes of a
row one after another, 0.66 us apart, so a leader keeps up with 31 followers. Small values keep radix 16, as do vectors of small pieces.

Microseconds after the last report, and the mean step, over 30 steps:

| | one-late: vote | mean node | last node | step | karsvik: vote | mean node | last node | step |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| one tree of radix 16 | 8.3 | 19.0 | 23.4 | 1,382.9 | 7.4 | 18.1 | 22.5 | 1,495.4 |
| lopsided down | 8.2 | 18.5 | 21.0 | 1,382.7 | 6.8 | 17.0 | 19.6 | 1,492.9 |
| **and radix 32 up** | 6.9 | 17.2 | 19.7 | 1,381.7 | 5.5 | 15.7 | 18.3 | 1,492.1 |

So the step gains 1 to 3 us. A calm step loses 1.4 (1,171.2, 1,169.7, 1,172.6 for the three rows, over 8 steps): its reports come closer together,
and a leader that reads 31 of them is late with its own last piece. Eight bytes alone gain 0.4 us with a late rank, 1.5 calm and 1.9 `diffuse`.

On two-core machines the wider tree saves one hop of four or six. Milliseconds until the mean node has the commit, with one rank late:

| | 32 machines | with a `[stack]` of 60 us a packet | 272 machines | with the stack |
|---|--:|--:|--:|--:|
| one tree of radix 16 | 1.30 | 1.95 | 2.00 | 3.13 |
| radix 32 up | 1.02 | 1.62 | 1.68 | 2.70 |
| **and lopsided down** | 0.92 | 1.67 | 1.53 | 2.75 |

The price of two trees is about one more connection for each node, and 30 for a witness.

## What did not help

These were trials of a few lines, and were not committed.

| | |
|---|---|
| A leader gives up on a straggler after one round trip, not four | 0.5 us on `one-late`. Not kept, as it [floods the witnesses](small-values.md#somebody-is-last-in-every-group). |
| Up to 16 stragglers of a group go straight | `karsvik` is 16 us slower. A burst on one owner makes its whole row late, and they all write to the witnesses. |
| Leaders that are not witnesses | No change. |

## Merging the messages of operations that are issued together

We first left this out, because the halo and the scalar commit while the vector is still moving. But the lopsided tree has a price that we had not
measured: a witness needs 8 us for its 31 votes, so a second small value waits that long behind the first. A scalar and 8 more bytes took 22.9 us with a late rank,
where they had taken 20.6, and one alone 14.3.

The engine now gathers the agreement's messages during each call of the protocol, and sends those for one node as one. That alone changed nothing: the two folds
end a tenth of a microsecond apart, and the first report had left. So a report also waits if the next operation is small and every local rank has entered it.
Once the reports are merged, so are the votes and the commits. Two values now take 14.8 us.

The main job gains nothing (`one-late` 1,343.4 against 1,343.3, `karsvik` 1,446.6 both ways, with the later schedule for the vector). **The vector's commit is not merged with
the other two.** We would have to hold back their success, which a program that computes between its waits would pay for.

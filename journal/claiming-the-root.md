# A late node claims the root

**Decision.** Among up to eight nodes over fast TCP, a node that lacks a rank asks the others whether they have arrived. If all have, it becomes [the straggler](straggler-as-root.md) within that operation:
it is sent their sum and finishes the pieces. Modelled, that saves 6 to 25% of the communication. **On our one real machine it saves about 4%, which is within the noise of any single series.** A prototype had gained 29 to 44%.

Real figures are exposed ms of `one-late`: 32 ranks on a quiet 32-core EPYC as network namespaces, private buffers, agreed completion, 40 steps, alternated runs, every answer checked.
The three series ran on different hosts and commits, so only figures within one compare.

## The problem

With a rank 4 ms late, 4 nodes of eight had 6.2 ms exposed and 16 nodes of two 16.8. After its rank came, the late node still folded, summed its share, and sent partial sums.

## The least that must be done

Let *V* be the vector and *N* the nodes. After the late rank has come, its input must be read once, *N* - 1 nodes must each receive *V*, and every rank must copy *V* out.

| The late node | before its rank comes | afterwards |
|---|---|---|
| as an owner like any other | receives nearly *V* | folds, sends nearly 2 *V*, receives *V* |
| with sums ahead, and its results passed on | receives and sends nearly *V* | sends *V*, receives nearly *V* |
| as the straggler | receives *V* | sums once, and sends *V* |

The job's total is that of a calm step, and sums ahead add one *V* to it. So **no schedule can beat a calm step less the lateness,** unless the others are idle by then. That turned out to be where we stood already:

| first series | calm | less 4 | 4 ms late | 8 ms late |
|---|--:|--:|--:|--:|
| 4 nodes | 9.0 | 5.0 | 5.2 | 4.9 |
| 16 nodes | 18.8 | 14.8 | 16.6 | 12.3 |

In the traces of 16 nodes the late one had sent everything 4.3 ms after its arrival, and then waited for results until 12.6, like all others. Among four, the others were still summing until 3.6 ms after it.
So the premise was wrong: the late node was not the limit. The prototype's late node was, since it had no engine to work while its rank computed, and no sums ahead.

## Who decides

| Option | |
|---|---|
| The plan, from a forecast | Only if the same node is late again and again. |
| A judge that waits 400 us for everybody, as in the prototype | Every calm step pays, and all work waits meanwhile. |
| Every late node claims, and the lowest wins | The winner need not be last, and a loser must pass on what it was sent. With diffuse lateness all decline. |
| The node claims once each of the others has sent it a contribution | No message and no tie. But by then they have addressed its whole share to it, and those wait in their pacers. |
| **The node asks, and the others hold its pieces back until it claims or withdraws** | Kept. |

Only a node that has not arrived claims, and only one that has arrived answers. So there is one claim at most, with no agreement. Each answer says which pieces have been addressed to the asker already.
It keeps those, so nothing is passed on. Whoever has not heard of the claim only waits, or sends to a node that knows better, as with [leases](shares.md).

Two things nearly went wrong. A plan's straggler is left out of the order of succession, but a claim must leave that order alone, since addends have followed it already. And a result must reach each node once:
so the straggler hands a piece back as to a substitute, which then leaves out its sender, whether or not it has heard.

**The forecast stays.** It serves any number of rows, and the small sums, which are what local completion waits for. But its schedule is gone: both now use one mode of the grid's.

**No final folds.** The straggler's inputs go nowhere, so the engine reserves the final folds and hands their operands to the last sum. Alone, that was worth 4.5 to 4.2 ms on 4 nodes and 3.2 to 2.8 on 2, in the second series, and nothing with 8 ms of lateness.

## What it gains

Medians of three or five runs. Runs of one variant differ by up to a quarter.

| nodes | late by | first: without, with | second | third |
|--:|--:|---|---|---|
| 2 | 4 ms | 4.1, 3.9 | 3.2, 2.8 | 3.3, 3.5 |
| 4 | 2 ms | 7.3, 7.4 | 5.9, 6.1 | |
| 4 | 4 ms | 5.2, 4.8 | 4.5, 4.2 | |
| 4 | 8 ms | 4.9, 5.0 | 4.4, 4.3 | 4.0, 3.9 |
| 8 | 4 ms | 9.0, 9.0 | 6.0, 6.0 | 6.2, 6.3 |
| 8 | 8 ms | | 4.8, 4.7 | |
| 16 | 4 ms | 16.6, 18.0 | 10.9, 11.9 | 8.9, 9.0 |
| 16 | 8 ms | 12.3, 12.3 | | 8.7, 9.6 |

The first two series made nodes ask in every step, and the third left it to the rule. The second and third have the cheaper TCP path and the one-pass sums, which are why they are quicker.

Modelled on `tcp-100g.toml`, where one core drives the link: exposed us with a rank 4 ms late, for three seeds that we had not used.

| | without | with |
|---|---|---|
| 2 nodes of 8 | 1,000, 1,130, 1,001 | 765, 754, 774 |
| 4 nodes of 8 | 1,354, 1,366, 1,364 | 1,208, 1,202, 1,206 |
| 4 nodes of 2 | 1,464, 1,468, 1,473 | 1,328, 1,326, 1,325 |
| 8 nodes of 8 | 1,548, 1,549, 1,555 | 1,464, 1,461, 1,454 |

## When it is tried

Always asking lost up to 59% in the model on capped links, and 51% with two late ranks at 10 Gb/s. So a node asks only if all of this holds:

- In four of the last eight calls of that size, one node was behind all others by three quarters of what the call then took, and the others came together. Calm steps therefore send nothing.
- The link is not the limit. If it is, the straggler's *V* out takes as long as a sum ahead's way, and its share falls unevenly on the others. Without this test, capped links lost up to 25%.
- The transport is TCP. On cards the model gave between 1% less and 8% more.
- There are eight nodes at most.

Of 216 modelled jobs on four machines, two still lose 5%: four nodes whose lateness is just at the threshold, and eight nodes of two ranks with 8 ms. We did not find why the second does.

## What is left

On 4 nodes with 8 ms of lateness, the straggler has sent its whole result 1.4 ms after the arrival. The others receive pieces until 3.7 ms or later. With library buffers the step has 1.7 ms exposed,
and one node needs 2.0 just to copy 32 results out. So the two seem to add up, where they should overlap to about 2.5.

**A wrong guess:** that the rank which drives the engine is held up by copying its own result. Sparing it that, or the long reads and writes, or both, gave medians of 4.2 to 4.6 ms against 4.5. Pieces of 64 to 256 KiB changed nothing clear either.

## Ranks that had gone to sleep

The traces did show something larger. A rank sleeps after 3 ms without work. In the MD step the halo's commit wakes it, but in a lone allreduce nothing did until the vector's own commit. So no core was lent to the link, and all copying came afterwards.
Now the first piece of a private result wakes the ranks, if each has a core. One sum of 4 MiB with a rank 25 ms late, over loopback; ms after the last arrival, four alternated runs:

| | before | woken |
|---|---|---|
| 4 nodes of 8 | 7.9, 6.9, 7.4, 8.0 | 5.8, 5.7, 5.7, 5.8 |
| 16 nodes of 2 | 14.5, 14.7, 14.6, 13.8 | 7.8, 8.6, 7.6, 8.4 |

Waking them for a shared result too was a loss: 3.7 became 5.3 on 4 nodes, and 6.4 became 7.8 on 16. They have nothing to copy, and presumably take the engine from its thread only to fall asleep again.

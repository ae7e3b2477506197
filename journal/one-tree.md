# One tree for the agreement

**Decision.** Reports climb the same lopsided tree that the commit comes down, and its width follows the network. A branch that lacks only one report passes the rest
of its sum down to that node, which then reports straight to the witnesses, so no timer is left. The halo's and the scalar's commits are not held back for the vector's,
and a slow node keeps its duties. This replaces the two trees of [a shorter commit](commit-trees.md) and the straight reports of [small values](small-values.md).

Figures are modelled, with library buffers and agreed completion, unless they say otherwise. On `karsvik.toml` a message without a payload then cost 1.85 us to send
and 1.74 to receive, and a hop 6.4. The old design was last in a77d9de2, and the new one came in 278fd49b.

## The problem

With messages without a payload made free, `karsvik` at 2,048 ranks took 1,559 us and not 1,663. At 8,192 ranks, the records of two steps showed why:

- Reports took 22 us at each of three levels. They come within 35 us of each other, and a leader read ten of them one after another.
- Two witnesses were also inner nodes of the commit's tree. They passed the commit on only after their own 22 votes, up to 30 us after everybody else.
- A leader waited four round trips, about 50 us, before it sent a late node straight. We blamed that for the `timer` stage of the critical path, wrongly: it stayed when straight reports were off. It is the pacer's gap before a congested receiver, and without pacing the same time is spent in queues.

## The tree

It is the best broadcast tree of the LogP model for a hop of *radix* sends, and mirrored it is also the best for a reduction. Witnesses have no children in it.
Microseconds for 8 bytes alone, above the compute and the lateness:

| | old | radix 3 | **4** | 5 | 4, never straight |
|---|--:|--:|--:|--:|--:|
| 8,192 ranks, `calm` | 116 | 100 | **98** | 103 | 96 |
| `diffuse` | 88 | 86 | **82** | 82 | 80 |
| `one-late` | 51 | 50 | **50** | 50 | 64 |
| `one-late`, with a halo | 91 | 103 | **100** | 100 | 101 |

**The last row is a loss.** A late rank makes its six neighbours late too, they lie in one branch, and their reports meet near its root. The old leaders sent two of each group straight.
With a vector behind them it does not matter.

We had hoped for one radix everywhere. These are nodes of two ranks:

| | old | 6 | 8 | 12 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| `tcp-100g`, 128 nodes, calm | 221 | **226** | 230 | 263 | 280 | 337 |
| one late | 250 | **238** | 244 | 246 | 242 | 254 |
| `tcp-10g`, 128 nodes, calm | 293 | **321** | 314 | 295 | 311 | 369 |
| one late | 300 | **278** | 289 | 289 | 284 | 295 |
| tunnelled, 32 nodes, calm | 1,870 | 1,699 | 1,687 | 1,692 | **1,662** | 1,113 |
| 272 nodes, calm | 2,820 | 3,218 | 2,710 | 2,614 | **2,470** | 1,962 |
| 272 nodes, one late | 2,045 | 1,461 | 1,327 | 1,284 | **1,170** | 1,192 |

So it is 4 on a card, 6 through a switch, and 16 in a tunnel, chosen from the agreed round trip. That model of a tunnel charges only 5 us a send, where a stack in software may take 60, so we did not go to 32.
Through a switch we first took 8. Then we measured 24 real nodes over loopback, on a quiet EPYC. Exposed us of three alternated runs:

| | old, six runs | 4 | 6 | 8 | 16 |
|---|---|---|---|---|---|
| calm | 252 to 386 | 269, 299, 331 | 305, 342, 357 | 311, 325, 314 | 337, 423, 400 |
| one late | 180 to 227 | 155, 178, 200 | 205, 195, 225 | 210, 182, 241 | 250, 224, 228 |

Loopback has no wire and wants 4 or less, and `tcp-10g` wants 12. Six is a compromise, on which a calm scalar may be 10% slower than it was in either place. A measured cost of a send would choose better.

## The last node reports straight

We meant to delete straight reports, which earned under 2%. But this form is smaller than the old one, and it is the project's own idea: the early nodes combine, and the late one finishes the sum.
With one of 128 nodes late, a scalar alone takes 17 to 25% longer without it, in the models of both switches (at radix 8) and of a capped link. On `karsvik` it is within the noise, since
a dozen nodes finish within 10 us of the last.

The classical form, in which reports converge on the last node of the whole job, costs a calm step a hop. So each of the witnesses' branches does it by itself.

**Why the promises hold.** The ledger, the votes and recovery are unchanged. What must stay true is that a witness votes only when every node has acknowledged, and on the exact sum.

- A report *to a parent* stands for the sender's subtree, and is sent when nobody in it is missing. That path has no shortcut and no timer, and is enough by itself.
- A report *to a child* is sent when only that child is missing and the sender holds all of the branch above it. So it stands for the branch less that subtree. It is never added to what climbs.
- So any report *to a witness* stands for one whole branch, and two for the same branch have the same exact sum. A witness takes the first of each, and still checks that the ranks add up.
- A lost or repeated message changes none of this: each sender is struck from a list once.

`fault_sim` passed 40,000 new seeds, a quarter each plain, `--local`, `--shares` and `--straggler`. It has a new planted bug, in which a straight report has the wrong rest.

## What did not pay

These were trials of a few lines, after [the halo's messages](halo-bundles.md) had been merged and with one engine on a node. Mean step in us:

| | `calm`, 8,192 ranks | `karsvik`, 4,096 |
|---|--:|--:|
| as it is | 1,531 | 1,634 |
| witnesses hold the halo's and the scalar's votes for the vector's | 1,514 | 1,634 |
| those votes and commits go one in each turn | 1,524 | 1,631 |
| only in idle turns | 1,540 | 1,631 |

Holding them would make a program that waits for its halo wait for the vector. With the pieces on other engines it also lost 4 to 7 us, probably because the ranks then copy their halos last.

A wider tree of its own for the reports cut the time from the last report to the last vote from 26 to 23 us at radix 7, and to no less at 12 or 20. That is not worth a second tree.
By LogP, witnesses that first exchange their votes and then tell a third each would lose in the extra hop what they gain.

## What is left

Among 1,024 nodes a calm step has its last vote 33 us after the last report, and the mean node its commit after 69. The last has it after 76.
The way down is at LogP's bound, and the way up could be 12 us at best, if one node alone were last. So the rest must come from cheaper messages: about 25 ends lie in series.

With three engines on a node and pieces of 32 KiB, `karsvik` at 8,192 ranks takes 1,607 us (14 steps of one seed), and 1,604 at radix 5. In one such step the mean node had the commit 75 us after the last result had landed.
The rank that drives the engine then needs 12 more to commit.

## A slow node's duties

They do not move. Recovery rests on who the witnesses are, and another place in the tree would have to be agreed, a window later. This is what that costs, among 256 calm nodes with one engine each.
Microseconds from the last report until the last node has the commit, which is 71 if nobody is slow:

| the slow node is | a witness (two of them) | the largest root | an inner node | a leaf |
|---|--:|--:|--:|--:|
| 60% of its link taken | 59, 64 | 67 | 66 | 67 |
| its engine at half speed | 108, 118 | 83 | 77 | 59 |

**A slow link costs nothing:** a node reports once its link is empty, and the messages are short. Once the node has declined its share, the exchange takes about 900 us wherever it is.
**Slow cores do cost,** 50 to 60 us or under 4% of the step on one of the three witnesses, and half of that on the largest root. That is left as it is.

These trials also broke a test in which three neighbours have slow links. Whichever declined first had slow substitutes, so its lease failed and it rested. With seven sizes of halo, the old code
settled in five and the new in three. Now a slow node declines as soon as a neighbour has (a77d9de2), and all seven settled.

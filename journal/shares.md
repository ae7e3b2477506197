# Shares follow capacity

**Decision.** A slow node declines its share by itself, with a lease that needs no agreement, and each of its pieces falls to the next node in a fixed order
of succession. The same substitutes serve a late node and a straggler, so stand-ins and delegates are gone. Nothing reacts to a burst within the operation:
even foreknowledge would gain little. How a node knows that it is slow is [on the next page](finding-slow-nodes.md).

Modelled figures are mean steps in us on `karsvik.toml`. Unless they say otherwise they are for 2,048 ranks, pieces of 32 KiB in rows of 8, and 8 to 20 steps
of one seed. They rank options. "Cheap" means the measured costs scaled to about 0.5 us an end.

## The problem

Every node sent and received two vectors, so a link with 40% left held the whole job to 1,655 us, where `calm` took 1,199. A node that owns nothing needs one
vector each way. Three mechanisms already moved duties, each in its own way, and none for a slow node: stand-ins summed for an absent owner, delegates
distributed for a late one, and the plan's straggler had substitutes.

## Who decides

| Option | |
|---|---|
| In the plan, as the straggler is | Takes effect 16 operations later. In `slow-links` a link slows every 4 or 5 steps and recovers after 45. Not built. |
| In the commit, for the next operation | Ranks may have entered that already. Waiting for the commit would end the overlap of a long vector's parts. Not built. |
| Peers go round a node that they find slow, as they did with stand-ins | They disagree, so partial sums must find each other afterwards. That was most of the stand-ins' code. |
| **The node promises, and peers may or may not have heard** | Kept. |

What makes the last one small is that a belief can be wrong in one direction only. A lease covers operations that its node has not entered, so whoever has
heard it is right. Whoever has not sends to the node, which passes the addend on along the order of succession. A receiver needs no knowledge at all: if an
addend has reached it, everybody before it has declined. There is no message to take a share back, and so no race with one.

Distributing is freer than summing, because any node of the row can do it. So a node that finds itself late within an operation keeps the addends, which it
has already, and passes on only the results. A result is passed on once at most. That is how each node still gets each result exactly once, which remote
writes into the result rely on.

`fault_sim --shares` lets nodes decline at random moments among crashes, pauses and cuts. 20,000 seeds passed at the first try; in 17,834 a share was declined.

## What the deletion cost

Stand-ins, their announcements and timer, and named delegates were last in 2f6b96d. With the costs of 844178f times 0.08:

| | calm | one-late | few-late | diffuse | karsvik | node-late | slow-link |
|---|--:|--:|--:|--:|--:|--:|--:|
| stand-ins and delegates | 1,276 | 1,442 | 1,381 | 1,618 | 1,488 | 1,530 | 1,674 |
| substitutes (11c01d2) | 1,271 | 1,442 | 1,383 | 1,619 | 1,493 | 1,585 | 1,365 |

**A node that is late as a whole loses 3.6%,** which is more than the 2% by which a mechanism earns its place. It now sums its row's addends itself, while it
also folds. We accepted that to have one mechanism. The way back within it would be a lease sent before any rank has entered, with the waiting addends passed on
over the idle link. That needs the engine to send for an operation that has no memory yet, and was not built.

Delegates had a formula for how much to pass on. Now it is all or nothing, by how much of the row is ahead (4f2490f's costs):

| passes on if this part of the row leads | any | 1/2 | **3/4** | never | the formula |
|---|--:|--:|--:|--:|--:|
| `diffuse` | 1,608 | 1,582 | 1,554 | 1,553 | 1,546 |
| `few-late` | 1,300 | 1,300 | 1,300 | 1,361 | 1,294 |

## Bursts: the bound

One burst of 200 us takes 120 us from a link. We put a single one on one node of 64, at each phase of a step whose exchange takes 517 us (cheap). The table has
the step's extra time. The last two rows are oracles, which know beforehand which node will be hit, and include what their own relief costs.

| the burst begins at | 0 | 100 | 200 | 250 | 300 | 350 | 400 |
|---|--:|--:|--:|--:|--:|--:|--:|
| with grants | 157 | 166 | 152 | 223 | 141 | 98 | 66 |
| with no pacing | 21 | 74 | 104 | 97 | 97 | 97 | 76 |
| no pacing; the node passes on all its results | 37 | 86 | 122 | 109 | 87 | 102 | 45 |
| no pacing; the node has declined everything beforehand | 39 | 25 | 28 | 34 | 58 | 90 | 75 |

Passing on results is all that a node can do once it has the addends, and it gains nothing. Declining beforehand is more than any reaction could do, and a burst at
350 us still costs 90: the node must receive the last results, which nobody can do for it. Among 1,024 nodes, 35 are hit in every step, so some burst always has
that phase. **So about 90 us, or 7% of a calm step, is the bound for this schedule,** and doing nothing costs about 105.

The real loss was in the first row. Payloads that the one slow receiver had not acknowledged filled its neighbours' backlog limit, and held up their other
receivers. Spacing for each receiver (083f98d) removed that: the same sweep now peaks at 124, and `bursts` fell from 1,441 to 1,354 beside a `calm` of 1,256.
Sending results before contributions, to spread them over the operation, did not help (peaks of 179 and 274 with grants).

## Duties in the agreement

A witness or a leader has more messages to handle. That lengthens its turnaround like any other load, so it counts towards declining, and in the namespaces node 0 was
among the most often relieved. The duties themselves stay where they are: recovery depends on who the witnesses are. With the slow link at node 0, which is a witness and
leads at every level, the step took 1,862 us, and at three other nodes 1,817 to 1,847 (unscaled costs, rows of 4, where nobody was yet relieved).

## Results

**Modelled,** with the measured costs of 98bdb69 (1.65 us an end) and the library's own plan (64 KiB, rows of 4). One new seed, 200 steps after 20; the figures in brackets are of 20 or 40 steps,
in workloads whose steps are all alike.

| | 8,192 ranks | over `calm` | target | without relief | 2,048 ranks | without relief |
|---|--:|--:|--:|--:|--:|--:|
| `calm` | (1,622) | | | | (1,525) | |
| `slow-link` | 1,766 | 8.9% | 12% | (1,794) | 1,679 | (1,769) |
| `slow-links` | 1,748 | 7.8% | 20% | not run | 1,594 | 1,599 |
| `bursts` | 1,705 | 5.1% | 8% | nobody declined | 1,590 | nobody declined |

**The targets are met, but little of that is the doing of relief.** With these costs the engine is the limit, so a slow link has slack to lose, and rows of four put a third more on
each substitute's engine. Relief is worth 1.6% on `slow-link` at 8,192 ranks and 5% at 2,048. Where the links are the limit it is worth much more. With cheap messages and rows of 8,
`slow-link` took 1,377 against 1,679 without, beside a `calm` of 1,256. Declining only a part of a share might suit the first case better, and was not tried.

**In namespaces,** 32 nodes of two ranks with private buffers, links of 1 to 2 Gb/s. Rates were divided by four and times by four again, so that the cores could keep up. Exposed ms of three
alternated runs with 6a85094, on a machine that was busy with other work:

| | with relief | without |
|---|---|---|
| one link at 600 Mbit/s | 136, 105, 99 | 313, 160, 293 |
| three such links | 113, 93, 134 | 395, 240, 376 |
| none, rates fixed | 91, 114, 86 | 90, 94, 89 |
| none, rates changing | 103, 133, 92 | 91, 83, 91 |

The last two rows led to the stricter treatment of noise. After it the last row had 133, 149 and 128 against 151, 134 and 119, with a node still declining in two runs, on a machine too busy to show a few percent.
So harm on uneven links is not ruled out. An earlier version also relieved a link that was slow in one direction only (75 against 145 inwards, 77 against 110 outwards), and nobody when all links were at 400 Mbit/s.

**Real,** on 32 two-core virtual machines with two ranks each and private buffers, one machine capped at 600 Mbit/s; exposed ms, single runs, with 11c01d2 and the rate limit.
Relief took 127 down to 74 to 83, depending on the plan; the target was 85, and one vector takes 56. The slow node sent 4.46 MB and received 3.86. Uncapped, three runs took
48, 50 and 50 with relief and 52, 49 and 49 without. The later changes to the detection have run only in namespaces.

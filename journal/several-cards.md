# Several cards a node

**Decision.** With `LATECOMER_RAILS`, each TCP lane has a home card, and a stream changes cards by dialling again. A dial goes on all cards at once, and so does every heartbeat.
Over libfabric, a node's [engines](stripes.md) take its cards in turn.

## The problem

Today's nodes often have two or four cards. The library listened on one address, so a step that was bound by the link left the others idle, and a node whose one card died was evicted
although it had another.

## Options

Only the last was built. The others were argued.

| Option | Why not, or at what cost |
|---|---|
| Leave it to bonding | It needs the administrator. A hash of the ports picks the card, and a node has only a few large connections. |
| Multipath TCP | Its paths are set up by the administrator too, and it does nothing for datagrams. |
| One `Transport` for each card, behind another | It would serve libfabric alike, and was our first plan. But a frame that is stuck in a dead card's transport cannot be taken back. Its copy would need a second set of numbers, and the original might still land in a place that is in use again. That is the [bypass](bypass.md), whose two copies of each payload [cost a fifth of a step](reconnecting.md#results). |
| **Move streams between cards inside the TCP transport** | A stream already outlives its connections and has one at a time, so order and delivery once need no new code. From this libfabric gains only a way out, through its detour. |

## How it works

- **Datagrams.** One sealed packet is sent on every card, and the window against replays drops the later copies. So the detector needs no change, and nobody has to decide in time that a card is dead.
  Those of the agreement take one card, since TCP has their copies.
- **Dials** race on all cards, and the first challenge wins. We first meant to try the cards in turn. But [the test for a cut of TCP](telling-faults-from-congestion.md) compares each ping with a SYN like it, and a ping
  that went on all cards beside a SYN on the dead one would have looked like a firewall. With both on all, it means what it did.
- **Shares.** A sender cannot see a slow link at the receiver's end in its own queues. So at most once a millisecond for each peer and card, a piece asks to be acknowledged at once. The card on which that takes over
  1.5 times as long gets less. A node-wide count breaks ties, or in a large job, where a peer gets one piece a step, all would take the same card.
- **Coming back.** A real piece on a link of 2 Mbit/s would hold up the whole job, so a card that is out of use is tried with 32 datagrams that the peer returns.

## Results

Real jobs in network namespaces (`scripts/shaped_lab.py --rails`), playing `calm` with its vector of 4 MiB. No answer was wrong. **They had four cores of a heavily loaded machine, at idle priority.** Nothing was
measured on a quiet one. One link and two, in turn:

| Case | One link | Two | Ratio |
|---|---|---|---|
| TCP, 4 nodes of 1, 500 Mbit/s: exposed ms | 106.6, 107.8, 108.2 | 48.4, 50.4, 52.5 | 0.45 to 0.49 |
| The same: median step, ms | 99.2, 94.0, 103.4 | 48.6, 49.9, 51.1 | 0.49 to 0.53 |
| TCP, 2 Gbit/s: exposed ms | 26.3, 33.1, 33.1 | 22.4, 22.3, 17.4 | 0.53 to 0.85 |
| `libfabric:net`, 3 nodes of 3 with three engines, 300 Mbit/s: exposed ms | 175.6, 176.8, 179.3 | 94.6, 94.1, 99.0 | 0.53 to 0.55 |
| TCP, an 8-byte sum: median tail, us | 83, 91, 89 | 107, 114, 103 | 1.16 to 1.28 |

A ratio under 0.5 is the machine's noise. Two earlier pairs at 500 Mbit/s, at normal priority, exposed 93.1 against 51.5 ms (0.553) and 101.0 against 48.0. At 2 Gbit/s we think that the cores were the limit, but did not show it.
A short sum pays for looking into two sockets. At first it also sent each datagram twice. What ending that gained was not measured.

One card of one node was then struck for 4 s at a time, in the first case above, without `slow-relief`. One run, steps in ms:

| The card | Median, in the second half | Longest | Median in the second half of the 4 s after |
|---|--:|--:|--:|
| is healthy | 50 | 69 | |
| has half its rate | 77 | 96 | 48 |
| a tenth | 97 | 279 | 50 |
| 2 Mbit/s | 99 | 226 | 50 |
| is dead | 102 | 181 | 48 |

With `slow-relief` the node also hands over its share, so the last three took 81 to 85 ms in two runs, and the steps after them mostly 54 to 57. Half the rate is the least steady case: three other runs had medians of 65, 79 and 123 ms, and one a step of 539.

The fault tests' `rail_*` scenarios found no violation in over 50 jobs. A cut of all cards was an error after 1.3 to 1.7 s. A job went on for 45 s without the card that led to its rendezvous,
and six went on through 5 s in which two nodes had no rail in common.

## Why nodes of eight gained less

[Four nodes of 8 at 2 Gb/s](the-final-figures.md) took 0.69 of their time on one link. To tell uneven rails from busy cores, we compared two links with one of twice the rate.
That was 0bf2be43, with all 32 ranks on three cores, private buffers, `calm` with seeds 2 to 4, and 6 steps after 3. Exposed ms, in turn, with no wrong answer:

| Mbit/s | One link | Two | One of twice the rate | Two over one |
|--:|---|---|---|---|
| 125 | 427, 435, 430 | 231, 230, 232 | 230, 231, 228 | 0.53 to 0.54 |
| 250 | 230, 231, 228 | 128, 143, 129 | 128, 132, 126 | 0.56 to 0.62 |
| no limit | 53, 41, 32 | | | |

A node's two cards sent the same 30 MB, to within one. So two links are as good as one of twice the rate, but for one run in six. The times fit the wire's 201 ms at 250 Mbit/s, plus 28 ms that no link shortens.
That is about what these cores need with no limit. At 2 Gb/s the wire takes 25 ms, so a ratio of 0.55 leaves under 3 ms for all else, and that job takes 8 ms on 32 cores with no limit.
We conclude that the cores bind there, and changed nothing. It was not run again on 32 cores.

## A slow card under libfabric

`libfabric:net`, 3 nodes of 3 with three engines, and two links of 300 Mbit/s, at 0bf2be43. After 1.5 s, the way into one node's first card was slowed or its port was shut. One run each, of 8 steps after 15, with no error or wrong answer:

| The card | Exposed ms | Its pieces |
|---|--:|---|
| is healthy | 100 | |
| has half its rate | 155 | stay |
| a tenth | 585 | mostly stay |
| 2 Mbit/s | 150 | take the detour, on the other card |
| is dead | 137 | the same |

The third and fourth ran at the same time, on three cores. A link is set aside only when a frame has stood still for 0.2 s, and is used again once all is acknowledged. So a card at a tenth is far worse than a dead one.
The choice among rails cannot mend that: an engine has one endpoint, and no timing of another card to compare its own with. A shorter limit would also send healthy but congested links over TCP.
It needs an endpoint on each card, or stripes of unequal size. `net.OpenBugs` plays it.

## What went wrong

- Further cards were at first tried with all the patience of the first. A rejoin beside a dead card then took 8.5 to 9.0 s. They now get one short trial, and one such rejoin took 1.5 s.
- Every machine has `docker0` at one address. Taken as a rail, a dial there can reach a rank of the dialler's own machine, whose challenge would win every race. We found that by reading, and such an address now leads nowhere.

## Left alone

- Over libfabric a process has one card, chosen by its place in the node and not by which is near. So pieces do not leave a card that is only slow, and a node with one engine uses one card.
- `latecomer status` does not show a card that is out of use.

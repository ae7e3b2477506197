# Several cards a node

**Decision.** With `LATECOMER_RAILS`, each TCP lane has a home card, and a stream changes cards by dialling again. A dial goes on all cards at once, and so does every datagram.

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
| **Move streams between cards inside the TCP transport** | A stream already outlives its connections and has one at a time, so order and delivery once need no new code. libfabric gains only a way out, through its detour. |

## How it works

- **Datagrams.** One sealed packet is sent on every card, and the window against replays drops the later copies. So the detector needs no change, and nobody has to decide in time that a card is dead.
- **Dials** race on all cards, and the first challenge wins. We first meant to try the cards in turn. But [the test for a cut of TCP](telling-faults-from-congestion.md) compares each ping with a SYN like it, and a ping
  that went on all cards beside a SYN on the dead one would have looked like a firewall. With both on all, it means what it did.
- **Shares.** A sender cannot see a slow link at the receiver's end in its own queues. So at most once a millisecond for each peer and card, a piece asks to be acknowledged at once. The card on which that takes over
  1.5 times as long gets less. A node-wide count breaks ties, or in a large job, where a peer gets one piece a step, all would take the same card.
- **Coming back.** A real piece on a link of 2 Mbit/s would hold up the whole job, so a card that is out of use is tried with 32 datagrams that the peer returns.

## Results

Four namespaces of one rank, links of 500 Mbit/s, `calm`, on four cores of a busy machine. The median step took 93.5 and 94.0 ms on one link, and 49.7 and 48.4 ms on two.

## What went wrong

- Further cards were at first tried with all the patience of the first. A rejoin beside a dead card then took 8.5 to 9.0 s. They now get one short trial.
- Every machine has `docker0` at one address. Taken as a rail, a dial there can reach a rank of the dialler's own machine, whose challenge would win every race. We found that by reading, and such an address now leads nowhere.

## Left alone

- Twice the rate over libfabric. The likely way is a card for each of a node's [engines](stripes.md), which would also keep cards near their cores. It needs the engines of a communicator to agree on their rails.
- The agreement's datagrams could go on one card only, since TCP has their copies.
- `latecomer status` does not show a card that is out of use.

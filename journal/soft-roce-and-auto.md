# Real verbs in CI, and choosing the transport

**Decision.** CI runs the library over Soft-RoCE in emulated machines, with kills, pauses, cuts and rejoins. The first runs found a wrong sum in the old transport,
and a cut that took 20 s to report in the new one. `LATECOMER_TRANSPORT=auto` takes RDMA only after every rank has opened it and the nodes have
checked a trial exchange round a ring. No RDMA hardware has run any of this, so `tcp` stays the default.

## Cutting nodes apart

The fault tests give each node a network namespace, but Soft-RoCE in Linux 6.1 works only in the first.

| Option | Outcome |
|---|---|
| One device, and firewall rules | Tried. Soft-RoCE delivers within a device without the network, so nothing was cut. |
| An emulated machine for each node | The driver could not signal the ranks, nor the checker use one clock. |
| **A device for each node, and routing rules that send local traffic over a bridge** (kept) | The cuts and the checker are the usual ones. The launchers' own connections are not cut. |

The emulated processor is slow, so these scenarios set the timeout to 6 s, and the checker scales its limits with that. They show that errors come within
the timeout, not that they come within 2 s.

The tests are split over 12 machines, which run side by side and beside nothing else. A machine boots in 5 to 10 s.

## What they found

**A wrong sum, on every survivor of a cut** (`verbs_cut`, seed 2), with the transport that pulled. It was the first long sum after the shrink. The
client had freed a library buffer, whose pages `lc_free` gave back, and then got the same addresses again. The provider's cache still had the old pages
registered, and a node's only rank sent from those. 4f2490f fails that seed, and passes it with the cache off. The transport that pushes keeps freed pages, and passes that seed, which CI now plays.

**A cut of RDMA alone took ten timeouts to report.** On a real cluster that is the likely fault: heartbeats go over Ethernet, and an InfiniBand link fails.
The transport already pinged a silent peer over TCP, but waited as long as a crawling software provider might need.

- A card now gets 0.65 of the timeout, which is what the guarantees allow a stalled path, and at least five answered pings.
- To say *whose* link has failed, each end asks up to three other peers for an acknowledgement. If none comes, it blames its own node.
- The price: on RoCE, a card that loses the last packet of a burst resends it only after its own timer, which can be 2 s. That would now be an error. So each
  ping is accompanied by an empty packet over the fabric, which makes the receiver report the gap. It cannot help if the card's window is full. We put
  promise 3 first, and the documents say to raise the timeout on such a network.

## `auto`

| Question | Choice | Why |
|---|---|---|
| Who must have RDMA? | Every rank opens it. | Any rank may run the engine of some communicator, and limits differ by process. |
| Who takes part in the trial? | Each node's lowest rank, sending to the next node. | A ring costs each node two connections at any size, and still finds two islands. It does not find one bad pair. |
| On which endpoint? | A second one, closed afterwards. | Nothing of the trial can reach the job's transport. |
| When does a node stop? | A thread serves the trial until all have reported. | Its successor may still need it, and no last message can say otherwise. |
| Which provider? | By the card that the kernel lists. | libfabric's first choice may be software, and a machine without a card need not load it. |

It costs two more rounds of allgather, and only with `auto`. Ranks compare that setting in the first round, since they would otherwise fall out of step.

The notice of an unused card comes from rank 0, by its own node alone: if that has no card, `auto` would choose TCP anyway.

## An emulated machine that hung
Once, `rdma.Collectives` ran for 7 minutes with an empty console, past its own limit of 240 s. The machine held 281 MB, where a healthy one held 367 after 24 s, so we infer that it hung
while booting. The test then passed alone in 93 s. The cause is not known, and `scripts/rdma-guest` does not yet notice such a boot.

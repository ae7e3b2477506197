# Telling faults from congestion in time

**Decision.** A cut of TCP or a wrong MTU is found by comparing each dial with a ping that is like it, so loss on the path no longer restarts the clock. A node behind
a long queue is not waited for and not blamed: it hears late but is heard at once, so it speaks for itself. And no job gets time for paths to open unless it asks.

**Later:** the test for a wrong MTU took some congestion for one. It is gone, with the padded handshake: [the job goes on with short packets](bugs/congestion-taken-for-a-wrong-mtu.md).

## The problem
An outside check of 709 jobs found five cases of late errors or false alarms. We wrote each as a scenario (`tests/faults/link_scenarios.py`) before changing anything.
All figures are from real processes in network namespaces, on a 32-core virtual machine with a load of 20 to 150.

| Scenario | 4f2490f | Now: jobs that fail | The last error, median and worst |
|---|---|---|---|
| `link_with_small_mtu` | 2 of 2 had no error in 4 s | 0 of 24 | 1.31 s, 1.62 s |
| `link_with_small_mtu_between_two` | 2 of 2 | 0 of 24 | 1.63 s at worst |
| `link_without_tcp_and_half_its_datagrams` | 2 of 2 late | 0 of 24 | 1.30 s, 1.45 s |
| `link_without_tcp_and_with_gaps` | 2 of 2 | 0 of 24 | 1.32 s, 1.61 s |
| `link_full_and_a_kill` | 2 of 2 blamed a healthy node | 0 of 70 | 1.40 s, 1.66 s |
| `link_full_of_own_packets` (`burst 70k`) | 3 of 26 evicted one | 0 of 50 | |
| `link_full_of_other_packets` | see below | 0 of 24 | |
| `narrowed_link_and_a_loss`, seeds 6039 to 6098 | 3 of 60, in the outside check | 0 of 60 | 0.81 s, 1.62 s |

Those are the last series. Earlier ones had the failures that are told below, and errors after up to 1.91 s.

The outside check saw evictions in 20 of 46 jobs with `burst 70k`. Our scenario is milder, or our machine was.

## A dial and a ping that is like it
The old rule wanted 1.15 s of pongs without a gap, with three fields to excuse one gap. Any loss restarted it. Simply allowing gaps would call heavy loss a cut.

Loss treats a SYN and a ping alike. So each ping now goes with a fresh SYN, 50 times a second while pongs are prompt, and six pongs without one SYN-ACK are the evidence
(`net/path_test`). Lost pings count for nothing, and the gap rules are gone. The last few SYNs stay open, or a round trip of over 20 ms would never finish a dial.

For the MTU we weighed three designs on paper.

- *Count connections that open and carry nothing.* Only five or six fit into the time, and a queue that is limited in bytes also drops long packets while it passes short ones.
- *Long pings alone.* They miss a filter that drops only TCP's long packets, and say nothing of which end is at fault.
- **Pad the handshake to the length that is held up** (kept). The dial then never succeeds, and a small MTU is a cut of TCP like any other, relays included. Long and short pings take turns meanwhile.
  If *some* long ones pass, it is a full queue, and there is no error. Only a dial after a silence is padded, so a job of small messages still runs on such a network.

Once in 42 jobs the error named a firewall and not the MTU. Two lanes had pinged in the same nanosecond, and a small ping's pong was counted for the long one.

A relay could carry the job round a wrong MTU between two nodes. We report it all the same, since somebody has to mend it.

**Which end?** It used to be a race, in which a node that reached no relay waited 0.3 s longer. Gaps of 0.3 s undo that, and behind a small MTU the healthy side may have no long packet to send. A node that has
failed with a third node too now blames itself. For that the relay answers the padded request, where before its greeting counted.

## A node behind a queue
**The roll call sent two messages through the queue,** the alarm and then the verdict: 2.06 s behind 1.0 s. But the way out of that node is free. Each heartbeat now says whether its sender hears
the receiver, has all its ranks running, and knows of no failure. One that says so well after the alarm answers the roll call for its node. A deaf node cannot say it, and is blamed as before.

- A killed rank without connections took 0.85 s to notice, which left no time. The kernel was already being asked whether it ran, so a process that is gone now raises the alarm, after 0.2 to 0.3 s.
- The excused node joins the shrunk communicator a second late, and was evicted from that. The verdict now says that some node lags, and until the first commit silence gets the 1.35 s of a queue.
  Our first version gave that only to partners not yet heard, and failed 1 job in 8: one stray heartbeat ended it. The second ended it at the commit, which can come
  before the node's first heartbeat, and failed 1 in 64. Now a silence that began before the commit keeps its time.
- **The simulation caught two mistakes.** Excusing after 150 ms left ranks unblamed that had died in the same instant, so without urgency it waits 350 ms. And a rank without partners, which skips the look at its node, said that all was well.

**False alarms.** We sent a datagram through the queue every 20 ms. With `burst 70k` the losses come in runs of up to 280 ms, and the survivors take 1.0 to 1.1 s. A limit of 1.35 s from the last heartbeat's sending cannot bear that.

| Change | What was left |
|---|---|
| Probe whenever the last heartbeat is old *by its sending*, and a flat limit of 1.55 s | 2 false alarms in 28 jobs: one at that limit, and one from a *sender* whose probes of stalled data had waited in the queue |
| 1.7 s, but only while bytes still arrive; and the queued node answers probes before they reach it | 3 in 60, all from the queued node itself, judging its own stalled data |
| It leaves that to its partners' silence | 0 in 60 |

While bytes arrive the node is not the one cut off, so it need leave no time for a roll call. It gives up 1.85 s after the last heartbeat was sent, 50 ms later than before
(`narrowed_link_as_the_rest_stop`: 1.92 s at worst in 12 jobs, at a load of 130).

**A case that nobody had reported.** When other traffic filled the queue at once and the job had only small messages, no data arrived, and the node raised the alarm after 750 ms: 4 of the first 8 flooded jobs. A node that misses heartbeats now also
reads its interface's count of bytes. We considered dropping that evidence altogether, and letting any node that hears nobody wait. It is less code, but every cut-off node would then take 1.7 s to notice, too late for a verdict on a slow network.

So the transport lost special cases, and the detector gained two. We found no way round that.

## Paths that open slowly
Above 256 nodes the default was 15 s, after [one kind of virtual network](cold-paths.md). It made some cuts take 17 s at the very size that the library is for. It is now nothing at any size, and an alarm about a peer that has never been heard names the setting.
A verdict from the roll call used to drop the first complaint's text. It keeps it now.

## Left alone
- A *paused* rank is noticed after 0.85 s at best, so a node behind over 0.8 s of queue can still give up before that verdict reaches it.
- If the queued node is needed for the quorum, the ballot must pass through its queue several times.
- A wrong MTU together with heavy loss, or with round trips of over 100 ms, still takes 20 s.
- `fault_sim --starved` fails about 1 seed in 10,000 beyond those that CI plays, mostly by not finishing: 5 of 50,000 from seed 100,000, and 6 at 4f2490f.

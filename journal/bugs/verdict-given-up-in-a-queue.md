# A verdict is given up while it crosses a queue

**Showed.** A node behind a queue of 1 s gives up just before the verdict reaches it, and so cannot shrink. If the quorum needs that node, so do all, from 0.5 s.
Behind full queues of 100 ms, `jammed_for_good` 91029 and 6300049 and `jammed_loss_of_an_end` 91027 end without a verdict: the alarm for a stall leaves 350 ms for round trips of 250 ms.
In 91029, a roll call that is cut short can also blame a healthy node.

**Cause.** The deadline comes before the verdict has crossed the queue.

**Still open.** `faults.a_node_behind_a_long_queue_has_the_verdict`, `faults.a_quorum_behind_a_long_queue_has_a_verdict` and `faults.a_dead_link_among_full_queues_ends_in_a_verdict` are expected to fail.

**What failed.** We waited for the verdict, and undid that. Gossip carried the longest round trip through a queue. A rank that knew of a binding proposal waited that much longer, and 1.2 s at most.
A node that was itself behind the queue waited for as long as its heartbeats lagged.

- It saved the verdict behind queues of 1 to 1.2 s, and for a quorum that needed a node behind 0.6 s (*simulated*).
- That quorum crosses the queue three times: with the alarm, the ballot and the proposal. So with two neighbours killed the verdict was still lost from 0.7 s, and with two paused from about 0.2 s (*simulated*).
- With a queue measured from the quickest round trip, two of the three jammed seeds passed, once each. But a network that had become slow looked like a queue, and `faults.a_cut_on_a_slow_network_is_reported_in_time` had its error after 2.33 s.
- Measured from the usual round trip, all three failed, even when a growth of 50 ms counted.
- When everybody who had heard from a majority waited, 91029 still failed twice of two, and all ranks were late where no proposal was coming.

In every form, a rank that already knew of the loss could return its error after more than 2 s, and by up to 1.2 s. The 2 s rank above the verdict.
`recovery.RollCall.AVerdictThatIsStillInAQueueDelaysNoError` now holds the library to that.

# A verdict was given up while it crossed a queue

**Showed.** A node behind a queue of 1 s gave up just before the verdict reached it, and so could not shrink. If the quorum needed that node, so did all, from 0.5 s.
Behind full queues of 100 ms, `jammed_for_good` 91029 and 6300049 and `jammed_loss_of_an_end` 91027 ended without a verdict.

**Cause.** The deadline made no allowance for a queue, though news may be late by the length of one that it must cross.

**Fix.** Gossip carries the longest round trip that exceeds the usual one by 100 ms, and by a quarter of its length. A rank that knows of a binding proposal waits that much longer, and 1.2 s at most.
A node that is itself behind the queue cannot know of one yet, so once it has heard from a majority, it waits for as long as its heartbeats lag. Everybody else gives up when they did.
These are timers, which the models do not have.

**Test.** `recovery.RollCall.AVerdictIsWaitedForWhileItCrossesAQueue`, `.SoIsAProposalThatTheQuorumNeedsFromBehindIt` and `.ButNoLongerThanTheQueueTakes`.

**Cost.** Gossip is 2 bytes longer. An error that used to come in time without a verdict can now be late by that round trip, and sometimes still has none.

**What failed.** We first let everybody who had heard from a majority wait longer, by the growth of the round trip. `jammed_for_good` 91029 still failed twice of two, and it makes all ranks late
where no proposal is coming. Measuring the growth from the quickest round trip ever took a network that had become slow for a queue: `faults.a_cut_on_a_slow_network_is_reported_in_time` had its error after 2.33 s.

**Still open.** After a roll call that runs out, a quorum that needs the queued node crosses its queue three times: with the alarm, the ballot and the proposal. Only one crossing is allowed for.
So with two neighbours killed, the verdict is lost from 0.7 s, and with two paused, from about 0.2 s (*simulated*). `faults.a_quorum_behind_a_long_queue_has_a_verdict` shows it.
A queue that has stood unchanged for 12 times its length, or since the job began, looks like distance, and is not waited for.

So the three jammed seeds still fail: their queues are always full, and the alarm for a stall leaves 350 ms for round trips of 250 ms. Measured from the quickest round trip, two of the three passed, once each.
Counting a growth of 50 ms as a queue saved none. In 91029, a roll call that is cut short can also blame a healthy node, as before.

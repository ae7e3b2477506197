# A loss was reported after 2.35 s if the last heartbeat had waited in a new queue

**Showed.** The last play of all scenarios failed `narrowed_link_as_the_rest_stop` 9300088: a queue of 1 s appears, and the other nodes stop just then. With 36 more seeds, 4 jobs were late,
and none at c4d0b85. So we had brought it, with [the longer patience](sudden-queue-evicts.md).

**Cause.** That patience of 1.35 s counts from a heartbeat's arrival. It shrinks once the round trip is seen to be long, but not while any peer is silent. We read this from the code and the times; a test in virtual time did not reproduce it.

**What failed.** We ended the patience at the deadline, counted from the last heartbeat's sending, but never below 0.75 s. The 36 seeds then passed, as did `fault_sim` on 20,000 new seeds in each of 14 modes.
But that suspects a healthy peer behind a queue up to 0.6 s sooner. A tester played 220 congested jobs on each build. With the change 4 evicted a node, two of them with errors after 3.1 s. Without it 2 did.
That proves little, but an eviction is worse than an error that is 0.35 s late, and there was no time to learn more. So we undid it.

**Fix.** The same change, once [those evictions had been explained](../an-eviction-traced.md): they came from another rule. A late job now showed the cause too: its alarm came after 1,346 ms of silence that followed 872 ms in the queue.
In the model of that link the change by itself evicts 568 of 6,000 jobs, just as many as before, and none beside the other fix. Behind 1.2 s it takes late errors from 12 of 2,000 jobs to none.
Of real jobs, 1 of 16 was late without it, and none of 36 with it, the slowest after 1.83 s.

**Tests.** `NarrowLink.ALossAsTheQueueAppearsIsReportedInTime`, and `faults.last_heartbeat_in_a_queue` with the seeds that showed it.

# A communicator that was made across a dead link never heard that it had failed

**Found by** an independent tester (a model) of the core, with a fuzzer. The link of two nodes was cut, and the world went on through a third. Those two split off, and one aborted the part. The other's call hung with no error. 0bf2be43 had the error after 1.4 s.

**Cause.** [An earlier fix](new-watch-behind-a-standing-queue.md) let a larger communicator stand in until a new partner's first answer, without a limit. But the larger one reached that peer only through relays, which the part's own alarm cannot use.

**Fix.** It stands in only as long as stalled data would wait for an answer: 1.45 s, plus `LATECOMER_PATH_SETUP` and twice any long round trip that the job knows of. The tester's case has its errors after 1.5 and 1.7 s.

**Tests.** `faults.an_abort_reaches_a_part_that_was_made_across_a_dead_link`. For the other side, `recovery.StandingQueue.Nor*`, which passed before too.

**Cost.** Such a part now fails even if nobody aborts it, as it did at 0bf2be43. `faults.a_part_of_two_nodes_outlives_their_dead_link` is marked. Probing it through the larger communicator's relays might cure that, and was not tried.
By reading, a new partner that says nothing directly for 1.45 s for another reason is no longer excused either, as behind two queues that are each too short to be told of.

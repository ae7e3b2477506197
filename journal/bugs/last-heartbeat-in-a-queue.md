# A loss was reported after 2.35 s if the last heartbeat had waited in a new queue

**Showed.** The last play of all scenarios failed `narrowed_link_as_the_rest_stop` 9300088: a queue of 1 s appears, and the other nodes stop just then. With 36 more seeds, 4 jobs were late,
and none at c4d0b85. So we had brought it, with [the longer patience](sudden-queue-evicts.md).

**Cause.** That patience of 1.35 s counts from a heartbeat's arrival. It shrinks once the round trip is seen to be long, but not while any peer is silent. We read this from the code and the times; a test in virtual time did not reproduce it.

**Fix.** Patience ends at the deadline, counted from when the last heartbeat was sent. It is never cut below the 0.75 s of c4d0b85. The 36 seeds then passed.

**Test.** `faults.last_heartbeat_in_a_queue`. Without the fix it failed 3 of 8 runs, and with it none.

**Cost.** A peer whose last heartbeat was over 0.5 s late gets less time for its next: 0.85 s behind a queue of 1 s, unless arriving data shows the queue.

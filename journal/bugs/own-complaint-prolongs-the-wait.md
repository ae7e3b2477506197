# A rank took its own complaint for news

**Found by** CI, where `faults.full_size` failed by chance, and traced by an independent tester (a model) of the recovery.

**Showed.** `lc_comm_await_verdict` refused a rank without a quorum after 2.1 to 2.8 s, and not 1.7 s.

**Cause.** The wait began afresh whenever the rank's state changed, also by its own reports of stalled or refused links.

**Fix.** The node's board counts news: what another node's gossip has taught, and steps of the ballot. Only that count prolongs the wait.

**Test.** `Supervisor.ItsOwnComplaintsDoNotProlongItsWaitForAVerdict`. The tester's case gives up after 1.71 s. The first plan of `faults.full_size` has since passed 200 runs of 200, four at a time on four cores beside a whole CI.

**Cost.** None is known. Nothing was timed.

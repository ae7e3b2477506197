# A cut of TCP was reported late among thousands of communicators

**Showed.** An independent tester of the core dropped all TCP of one node in three. With 3,000 communicators, 3 jobs of 7 had their error after 2 s or without a verdict.

**Cause.** [The time that so many verdicts take](verdicts-of-many-communicators.md) was set aside only in the wait for heartbeats. The dialer and the watch on stalled data kept their whole limits.

**Fix.** All three now take off the same `Timing::time_for_work`. The two keep at least 0.75 s.

**Test.** `net.All/Cut.OfTcpIsReportedSoonerIfVerdictsNeedTheTime` and `recovery.Supervisor.ADeadLinkLeavesTimeForTheVerdictsOfThousandsOfCommunicators`.

**Cost.** Beyond a thousand communicators, each takes 0.2 ms from the cut of TCP or of one link that a job outlasts.

**Limit.** The dialer counts only the communicators for which its process sends. Beyond about 3,750, its limit can shrink no further.

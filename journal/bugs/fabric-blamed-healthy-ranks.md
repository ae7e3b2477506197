# Over verbs, healthy ranks were blamed for a cut, or for being late

**Showed.** When one node's RDMA was cut just after another node had paused, the verdict blamed the node that had paused. And a rank that inherited an engine, and came late to the shrink, was blamed if it then took over 0.5 s to connect.

**Cause.** The fabric had rules of its own for dead paths. They took a third path that had last moved before the cut for a working one, and let a path's allowance run while its peer was not polling.

**Fix.** Those rules are gone. What the fabric does not deliver [goes over TCP](fabric-sent-nothing-again.md), and only TCP's rules blame anybody. So **a cut of RDMA alone is no longer an error**: the job goes on, and warns.

**Test.** `VerbsLinks` in `tests/rdma/detours_test.py`. That of the late heir is unchanged. That of the cut demanded an error for a cut of RDMA alone, and has become two.
One cuts TCP too, and demands the same verdict as before. The other demands right sums, no call as long as the timeout, and the warning.
Likewise `verbs_cut_of_rdma_alone` now demands that every call succeeds within the timeout, and `Detours.GoRoundACutOfTheFabricOnTimeAndEndWithIt` has replaced a test that demanded a loss.

**Cost.** A job whose card has failed runs at the speed of TCP, where it used to end or shrink.

# Failed communicators kept their memory locked

**Showed.** Over verbs, each communicator that failed in an allreduce kept up to 64 MiB locked, and after a few the healthy world failed too.

**Cause.** Its results were open to remote writes, and a paused peer might still have written there.

**Fix.** [Results are no longer open to writes](strangers-write-believed.md), so nothing has to be kept.

**Test.** `test_failed_communicators_give_back_their_locked_memory` in `tests/rdma/losses_test.py`, which is no longer expected to fail.
`rdma.Failures` fails and frees 100 communicators under the documented `ulimit -l`. What is locked stays at 22 MiB. Before the fix it grew from 9 to 108.

**Cost.** None beyond that of the seals.

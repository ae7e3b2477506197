# A callback deadlocked with one of another group that used its own

**Found by** an independent tester (a model) of [the order of callbacks](callbacks-issue-in-any-order.md).

**Showed.** A callback of group A waited for one of B, which summed in A. Both waited until the timeout.

**Cause.** A's gate held that sum until its own callback had returned.

**Fix.** A group's thread that waits for another group marks the collectives of its own that are held there. It brings forward those that the other's thread has marked in its own gate.
So nothing changes unless two threads wait for each other. Such collectives were labelled already, so a rank that takes another order gets a mismatch.

**Left.** A circle through three groups, or through a future of the program's own, and an inner callback that waits for a further callback in A.

**The two other deadlocks of callbacks.**

- One that uses another group waits for a logger of a third. We tried without that wait, and labelled its collectives by its name instead. The marked program then passed.
  But `test_a_late_rank_only_slows_callbacks_of_two_groups_that_use_a_third` got a mismatch from lateness alone. Until it runs, a logger looks like a callback that will issue there first.
- A callback fails before its collective, and the ranks wait in two groups. The same program runs into the timeout on Gloo.

**Test.** `test_one_may_wait_for_a_callback_of_another_group_that_uses_its_own`, with handles and futures, and the test that was marked, now in `torch.MendedCallbacks`.

**Cost.** A callback that waits for another group wakes every 5 ms.

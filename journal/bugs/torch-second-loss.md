# PyTorch's survivors waited until the timeout for a second rank that was lost

**Found by** an independent tester (a model) of [the fix for the first loss](torch-messages-miss-a-silent-partner.md).

**Showed.** In `send`, `recv` and the survivors' `new_group`.

**Cause.** Those waits ask a communicator, which reports only its first failure.

**Fix.** As [under the shim](second-loss-under-the-shim.md), a thread shrinks the default group's communicator after each failure, and watches the result (`torch/_survivors.py`). Every group that descends from it hears of those losses.
At the exit that communicator is aborted, so no survivor waits for another.

**What failed.** At first the thread asked `lc_comm_failure`, which knows of a failure only once a call has met it.

**Left.** Where the survivors may not shrink, or the default group has another back end, a second loss is noticed only as Gloo notices it.

**Test.** `torch.SecondLosses`.

**Cost.** One Python thread, which wakes 20 times a second. After a failure, one more communicator.

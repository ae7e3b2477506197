# A create that failed on one member left the others without a verdict

**Showed.** An independent tester (a model) of the promises had one member's allgather fail in the second round of `lc_comm_create`. The others got the communicator, then an error without a verdict, and could not shrink.

**Cause.** That member aborted its part and left at once, which counts as giving up for its whole node.

**Fix.** Unless a round has told everybody of the failure, it stays for the verdict. It stops waiting when the parent fails, since a loss's error is then due. It waits for half of the timeout at most, or a quarter if the parent had failed before.
Our first version had no such limit, and an independent tester (a model) hung it with a member that had failed in the first round.

**Test.** `faults.a_create_that_fails_on_one_member_alone_leaves_the_others_a_verdict`.

**Cost.** Such a call returns some milliseconds later, or a second later if no verdict can come.

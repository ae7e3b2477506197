# Survivors of one verdict differed on which call failed

**Showed.** One rank had an agreed error for a call that the others had completed, so they could go on from different steps. The pause test
had once said "from 5 to 6 calls succeeded" (seed 18), and no replay did so again. A variant that played only the phases with an abort, on
that seed's layout, failed in the same way once in five minutes. A log in the handler named below fired there, on the rank that was one call
short, with the verdict covering its oldest call. The other times that the handler met a verdict, no such call was open, and no job failed.
Seed 18's own run had no such log, so that it had this cause is an inference.

**Cause.** An exception in `Communicator::progress`, with the verdict already known, failed every open request, without first completing
those that the verdict lets succeed. It needed no fault: a rank that waits for an earlier opener throws when the ledger freezes. A failed
allocation did the same.

**Fix.** One path ends requests after a verdict, `follow_outcome`. It completes all that may succeed, tries again if an allocation fails,
and then fails the rest. An exception only aborts. One case is left in which a rank cannot have an agreed success: it has no address space
to map the result. That error was `in_doubt` already. Now it is also not `agreed`, and `lc_comm_shrink` refuses that rank, so it cannot go
on from another step.

**Test.** `FailedAllocation.InALaterCallLeavesAnAgreedSuccessAlone`, `.InDeliveringAnAgreedSuccessIsTriedAgain` and
`.ARankThatCannotMapAnAgreedSuccessMayNotGoOn`. The pause test now prints `agreed` and `in_doubt` with a disagreement.
With the fix the variant ran for as long without a failure, which at that rate proves little.

**Cost.** None in a healthy job.

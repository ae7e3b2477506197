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
and then fails the rest. An exception only aborts.

A second reading found that this left a rank with no address space for an agreed result `in_doubt`, though it had a quorum. Now an output
that cannot be mapped is read from the shared file with `pread`. A shared result has to be mapped, so a rank does that before it publishes
its entry, while a failure still fails the call for everybody. Should the system refuse even the read, the error is `in_doubt` and not
`agreed`, and `lc_comm_shrink` refuses that rank. No test reaches that.

**Test.** `FailedAllocation.InALaterCallLeavesAnAgreedSuccessAlone`, `.InDeliveringAnAgreedSuccessIsTriedAgain` and
`.NoAddressSpace*`. The pause test now prints `agreed` and `in_doubt` with a disagreement.
With the fix the variant ran for as long without a failure, which at that rate proves little.

**Cost.** A rank that starts a long shared sum waits until the node's first arriver has published its entry. That is a few instructions,
unless that rank is paused just then.

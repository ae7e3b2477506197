# Old goodbyes delayed the error of the last free

**Found by** an independent tester (a model) of the promises. Node 0 of two was lost just before the last `lc_comm_free`, in a job that had once freed a split. Node 1's error came after 2.05 to 2.3 s.

**Cause.** The error was known after 1.7 s. The process then repeated the split's goodbye to the lost node for 0.48 s.

**Fix.** Just after a failure, the goodbyes end with that failure's deadline, as its own final state does.

**Test.** `recovery.Supervisor.OldGoodbyesDoNotPutOffAnExitThatReportsALoss`.

**Cost.** They may then last only 60 ms, and so not outlast a brief cut of another node.

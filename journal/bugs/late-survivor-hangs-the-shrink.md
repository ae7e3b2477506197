# A survivor that came minutes late to a shrink hung every rank

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** Among 18 nodes, rank 0 wrote a checkpoint for 288 s and then shrank. No shrink returned. And `LATECOMER_DEADLINE` never named a survivor that did not come, if it was its node's first rank.

**Cause.** Only the watchdog joined the new communicator without the program. The engine got it in the shrink. Till then it answered no query for absent ranks, and kept the last 4,096 messages. A query a second from each child pushed out the reports for the opening barrier, which nobody sends twice.

**Fix.** The engine is given a communicator whenever the watchdog is. A rank that becomes its node's first starts its engine when it gets the error.

**What failed.** At first the watchdog started that thread. An independent tester (a model) of the fix had the rank load a library slowly meanwhile. A thread's start waits for the loader, so the heartbeats stopped, and the rank was evicted.

**Left.** The deadline does not name a new first rank that has been stuck since before the error.

**Tests.** `tests/faults/detection/late_survivors_test.py`. Both fail without the fix.

**Cost.** A survivor that never shrinks holds the engine's records of the new communicator until it frees the old one.

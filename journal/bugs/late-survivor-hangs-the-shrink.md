# A survivor that came minutes late to a shrink hung every rank

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** Among 18 nodes, rank 0 wrote a checkpoint for 288 s and then shrank. No shrink returned. And `LATECOMER_DEADLINE` never named a survivor that did not come, if it was its node's first rank.

**Cause.** Only the watchdog joined the new communicator without the program. The engine got it in the shrink. Till then it answered no query for absent ranks, and kept the last 4,096 messages. A query a second from each child pushed out the reports for the opening barrier, which nobody sends twice.

**Fix.** The engine is given a communicator whenever the watchdog is. Every rank of a job with several nodes starts the engine's thread in `lc_init`, where it sleeps until it is needed.

**What failed.** At first the watchdog started that thread. An independent tester (a model) of the fix had the rank load a library slowly meanwhile. A thread's start waits for the loader, so the heartbeats stopped, and the rank was evicted.

Then the rank started it as it got the error. A later tester (a model) showed that the same slow load now held up that error, for 5 s. And a rank that was stuck before the error started none, so the deadline did not name it. Nor did one whose verdict came late, or that had two communicators.

**Left.** Where our library was opened by `dlopen`, a thread's first exception waits for such a load, within glibc's `__tls_get_addr`. That has a marked test. By reading, so does the start of the I/O threads.

**Tests.** `tests/faults/detection/late_survivors_test.py`. Each fails without its part of the fix.

**Cost.** One sleeping thread in each rank that has no engine at work. A survivor that never shrinks holds the engine's records of the new communicator until it frees the old one.

# A wait overran its time limit

**Showed.** `lc_wait_for(0.01)` took seconds during a huge vector, and so did Python's Ctrl-C.

**Cause.** The limit was looked at only when there was no work.

**Fix.** It is looked at after every step. A rank that leaves work behind wakes the others.

An independent tester of the core then found that waits still took up to 1.3 s with two unbound ranks. The thread that posts the backlog took the communicator's
mutex again at once after each step, so the caller never got it. That thread now stands back while anybody waits for the mutex, and the longest wait took 0.03 s.

**Test.** `SharedWork.AWaitEndsAtItsLimitThoughThereIsWork`, `runtime.long_backlog`.

**Cost.** A wait with a limit of zero now does one step. `lc_test` still does all the work that there is.

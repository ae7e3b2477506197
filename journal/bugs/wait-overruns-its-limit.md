# A wait overran its time limit

**Showed.** `lc_wait_for(0.01)` took seconds during a huge vector, and so did Python's Ctrl-C.

**Cause.** The limit was looked at only when there was no work.

**Fix.** It is looked at after every step. A rank that leaves work behind wakes the others.

**Test.** `SharedWork.AWaitEndsAtItsLimitThoughThereIsWork`.

**Cost.** A wait with a limit of zero now does one step. `lc_test` still does all the work that there is.

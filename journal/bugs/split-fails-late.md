# A split failed late

**Showed.** In about one cut of four, `lc_comm_split` returned its error after 2.4 s. `lc_comm_dup` is a split, and `lc_comm_create` took 2.6 s behind a slow allgather.

**Cause.** When the second step failed, the rank dropped the communicator that it had made in between. Dropping one waits for its verdict, and that clock
had started later than the fault.

**Fix.** Such a communicator is aborted and left at once (`Communicator::discard`). Nothing was ever in flight on it, so there is nothing to agree on. A shrink
drops nothing: it hands out its communicator even if that has failed.

**Test.** `faults.a_split_fails_in_time` and `faults.a_failed_create_waits_for_no_verdict_on_what_it_made`.

**Cost.** If the call succeeded on another rank, as it can beside an error in doubt, that rank's new communicator may fail without a verdict.

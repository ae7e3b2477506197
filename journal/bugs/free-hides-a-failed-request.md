# `lc_comm_free` succeeded though a request in flight had failed

**Showed.** A tester of the fix for [mixed jobs](python-and-c-ranks-cannot-end.md) had a late rank start a sum on a communicator that had already failed, and leave it to the free. Both calls
returned `LC_OK`, and the output was never written. It was so in C and in Python, after a plain kill.

**Cause.** A free reports a failure only once, and took "this rank has noticed it" for "the program has been told". Starting a request notices it, but succeeds.

**Fix.** The communicator notes when a call returns the failure, or `lc_comm_failure` describes it. Python notes when it raises one.

**Test.** `Errors.AFreeReportsARequestThatHadFailedAsItStarted`, `python.Failures.test_free_reports_a_request_that_had_failed_as_it_started`.

**Cost.** None.

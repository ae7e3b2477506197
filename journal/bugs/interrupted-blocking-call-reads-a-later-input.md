# An interrupted blocking call in Python summed a later input

**Found by** an independent tester (a model), at dd2af8ce. No release had it: it came with the compiled calls of 58a3c72f.

**Showed.** Ctrl-C interrupted `comm.allreduce(x)` while another rank was late. The program caught that, and wrote to `x`. The other rank got a success in which the first half of the vector was the right sum, and the rest that of the new values.
It needs an input beyond the 8 MiB that are staged at once, or one behind a backlog.

**Cause.** The compiled call waits as a blocking one does, but only for a turn, and is a request from then on. The library took "blocks" to mean "its input stays as it is", and so did not guard what it had yet to read.

**Fix.** A call that may be left is guarded like any request. The changed input is then an error on all ranks, as it is after `iallreduce`.

**Test.** `CtrlC.test_a_blocking_call_that_goes_on_sums_no_later_input` in `tests/python/jobs_test.py`.

**Cost.** Beyond 8 MiB, Python's blocking calls again take a checksum and a copy of the rest of their input, as in 90f3ae10. We did not time that.
Guarding only once the turn has passed would spare it, but an input that an earlier request writes must be guarded before the call's own outputs are listed. That would be a second rule.

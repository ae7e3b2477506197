# A healthy job of C and Python ranks called a failure handler

**Found by** an independent tester (a model) of the bindings.

**Showed.** On several nodes, a C rank that freed later than the others had its `lc_comm_on_failure` callback called with a mismatch.

**Cause.** Python's farewell meets C's free as a real mismatch. [The earlier fix](python-and-c-ranks-cannot-end.md) hid that from the free alone.

**Fix.** It is kept from the callback too. A rank that still has work gets the mismatch from its next call, as it would among C ranks.

**Left.** `LATECOMER_SUMMARY` and `LATECOMER_DUMP` still show that communicator as failed.

**Test.** `test_and_one_in_c_that_frees_last_hears_of_no_failure`.

**Cost.** None.

# A pending test in Fortran cleared the last step's shared result

**Found by** an independent tester (a model) of Fortran.

**Showed.** `lc_test`, `lc_wait_for` and their local forms set the pointer to null though the request was pending, so the last result could be neither read nor released.

**Cause and fix.** The argument was `intent(out)`, and started as null. It is now `intent(inout)`, and starts as the caller's value.

**Test.** `pending_keeps_a_shared_result` in `tests/examples/lifetimes_test.f90`.

**Cost.** None is known. Nothing was timed.

# A persistent buffered send was lost after a barrier

**Showed.** Suspected from reading, and then reproduced under Open MPI: `MPI_Bsend_init`, and in each round a start, a wait and a barrier. A start returned -30
without calling the error handler, and its message was never sent. Without the shim, or under MPICH, none did.

**Cause.** That of [the plain buffered send](bsend-refused-after-a-barrier.md), whose fix had left this form out.

**Fix.** Once a program has called `MPI_Bsend_init`, Open MPI's `MPI_Start` and `MPI_Startall` let MPI move first. Rounds of up to 1,000 messages then passed.
MPICH needed nothing, and only it has the large-count forms.

**Test.** `PointToPoint.APersistentBufferedSendHasThatRoomToo`.

**Cost.** In such a program, one probe for each start.

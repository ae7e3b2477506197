# A buffered send was refused after a barrier

**Showed.** With Open MPI and every call taken, MPICH's `mt_bsendrecv_huge` ended with `MPI_ERR_BUFFER` in 28 of 60 runs, and in none of 60
without the shim.

**Cause.** Inferred from the fix: the sender's MPI frees a message's room when it reads the receiver's answer. MPI's own barrier reads it on
the way. Ours can end first.

**Fix.** `MPI_Bsend` and `MPI_Ibsend` let MPI move before they send. That test then passed 60 of 60 runs.

**Test.** `PointToPoint.ABufferedSendHasTheRoomOfOneThatWasReceivedBeforeABarrier`.

**Cost.** One probe for each buffered send.

# A probe missed what had been sent before a barrier

**Showed.** Three ranks sent, met in a barrier or a sum, and received until `MPI_Iprobe` found nothing. Under the shim a rank left messages
behind in 254 to 300 of 300 rounds, with either MPI, and without it in none. MPI does not promise that this works, but programs count on it.
mpi4py's `test_rma` counts likewise on `MPI_Win_test`, and on MPICH hung after that had failed.

**Cause.** MPI reads what has arrived only after it has looked for a match. Its own collectives read too. Ours can end without.

**Fix.** `MPI_Iprobe`, `MPI_Improbe` and `MPI_Win_test` look again if they have found nothing. No round then left a message.

**Test.** `PointToPoint.AProbeFindsWhatWasSentBeforeABarrier`.

**Cost.** Such a call that finds nothing is made twice.

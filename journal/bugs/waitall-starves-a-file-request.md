# `MPI_Waitall` of a file request and a sum deadlocked

**Showed.** On MPICH, a rank that waited for both hung if another finished the write before it began the sum.

**Cause.** The shim waited for its own requests first. MPICH advances a collective file request only while that one is waited for.

**Fix.** The shim notes which requests are for collective file access, and finishes those first, as MPICH does. Polling in plain order would
have the same deadlock with a receive that stands before the file request. A second reading found it again with a program's own requests
from `MPIX_Grequest_start`, which are now noted too.

**Test.** `Files.AWriteAdvancesWhateverStandsBeforeItInAWait`, and
`PointToPoint.ARequestWithAPollFunctionAdvancesWhateverStandsBeforeItInAWait`.

**What failed.** The note outlived a request that ended by `MPI_Request_free`. MPICH gave its handle to our next sum, and `MPI_Waitall` polled that for
ever. Freeing now drops the note, and our own requests are never polled first
(`PointToPoint.ASumEndsThatHasTheHandleOfAFreedRequestWithAPollFunction`).

**Cost.** A look-up for each request of a wait, while a file request is open.

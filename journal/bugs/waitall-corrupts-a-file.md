# With an error handler, `MPI_Waitall` corrupted files and aborted jobs

**Showed.** On MPICH 4.0, nonblocking collective writes succeeded and left blocks in the wrong places. A wait for a persistent collective,
or for over 64 requests of mixed kinds, aborted.

**Cause.** To bring the news of a loss, the shim made `MPI_Waitall` of `MPI_Testall`. MPICH's advances all file requests at once, which
mixes up their messages, and has those two faults besides.

**Fix.** The shim polls one request at a time, in order, with `MPI_Testsome`, which reports errors as `MPI_Waitall` does.

**Test.** `Files.CollectiveWritesInOneWaitLandInTheirPlaces` and `PointToPoint.AWaitTakesManyRequestsOfMixedKinds`.

**Cost.** One call of MPI for each request, where a handler is set or a request is the shim's. Not measured.

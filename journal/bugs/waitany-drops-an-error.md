# `MPI_Waitany` reported success for a truncated message

**Showed.** On Open MPI with an error handler, for a persistent receive. Without the shim it reported the error.

**Cause.** The shim polled with `MPI_Testany`, which drops that error in Open MPI 4.1.

**Fix.** Once a program has made a persistent receive, the shim polls the requests singly with `MPI_Testsome`.

**Test.** `PointToPoint.AWaitForAnyReportsTheErrorOfAPersistentReceive`.

**Cost.** In such a program, each look makes one call for each request.

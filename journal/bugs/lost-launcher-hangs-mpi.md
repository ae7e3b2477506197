# An MPI job hung when one machine's launcher was killed

**Showed.** The other machines' ranks waited in MPI for ever. An independent tester of the operator's tools found it.

**Cause.** It is a rank's own launcher that ends the job for it, and the others could not tell a killed launcher from one that had finished.

**Fix.** A launcher says goodbye to its neighbours when its ranks have ended. One that loses a neighbour without that, while a rank of its own is between
`MPI_Init` and `MPI_Finalize`, ends the job as for a lost rank. A machine that falls silent closes no connection, and is not noticed this way.

**Test.** `launch.Launchers.ALostLauncherEndsAnMpiJob` and `OneThatLeavesInGoodOrderEndsNoMpiJob`.

**What failed.** At first a reset counted as a death too, and another tester ended a healthy job with one. Only a connection that its other end has closed counts now (`AResetOfTheirConnectionEndsNoMpiJob`).

**Cost.** One more message. After a reset, a launcher's death goes unnoticed until the next barrier.

Since then, [a connection that is reset is made again](reset-fails-mpi-finalize.md).

# An MPI job hung when one machine's launcher was killed

**Showed.** The other machines' ranks waited in MPI for ever. An independent tester of the operator's tools found it.

**Cause.** It is a rank's own launcher that ends the job for it, and the others could not tell a killed launcher from one that had finished.

**Fix.** A launcher says goodbye to its neighbours when its ranks have ended. One that loses a neighbour without that, while a rank of its own is between
`MPI_Init` and `MPI_Finalize`, ends the job as for a lost rank. A machine that falls silent closes no connection, and is not noticed this way.

**Test.** `launch.Launchers.ALostLauncherEndsAnMpiJob` and `OneThatLeavesInGoodOrderEndsNoMpiJob`.

**What failed.** At first a reset counted as a death too, and another tester ended a healthy job with one. Only a connection that its other end has closed counts now (`AResetOfTheirConnectionEndsNoMpiJob`).

**Cost.** One more message. After a reset, a launcher's death goes unnoticed until the next barrier.

Since then, [a connection that is reset is made again](reset-fails-mpi-finalize.md).

A later tester showed that cost again (`launch.ResetOpenBugs`). A port that refuses calls may be a dead launcher's or a firewall's, and the attempt above ended healthy jobs, so it stays open.
That tester also saw a barrier fail only after 3.1 s, in 9 runs of 145, if the launcher's end had been seen just before it. That is the documented delay, in which other ranks report the loss and save their state. We kept it.

# A reset between two launchers failed `MPI_Finalize`

**Showed.** An independent tester of the operator's tools reset the idle connection between two launchers. The job ran to its end, and then failed in MPI's last barrier.

**Cause.** That barrier passes through the launchers' tree, which lies idle for the whole job and was never made again.

**Fix.** Once a rank begins a session of PMI, its launcher's links get TCP keepalives, so that no firewall forgets them and both ends see a reset. After one, the parent listens
on its old port and the child calls it, under a key from the old link. They tell each other how many messages they had received, and repeat the rest. They try for as long as
the link is not needed, and then for 1.4 s, after which the barrier fails as before: the other end may have died. Jobs without MPI are as they were.

**Test.** `launch.Resets`, `launch.Launchers.MendTheirIdleConnectionsForMpisLastBarrier`.

**Cost.** A packet a second each way on every link of an MPI job's tree. A launcher keeps the last barrier's table. A launcher's death that shows as a reset fails a barrier 1.4 s later.
One more message in start-up's version 4.

**What failed.** At first node 0 could exit with the end of the barrier still on its way. It now waits for the acknowledgement. A reset that is followed by a longer outage, during a barrier,
still fails the job, and so does one before both launchers' ranks have called `MPI_Init`.

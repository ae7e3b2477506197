# A reset between two launchers failed `MPI_Finalize`

**Showed.** An independent tester of the operator's tools reset the idle connection between two launchers. The job ran to its end, and then failed in MPI's last barrier.

**Cause.** That barrier passes through the launchers' tree, which lies idle for the whole job and was never made again.

**Fix.** Once a rank begins a session of PMI, its launcher's links get TCP keepalives, so that no firewall forgets them and both ends see a reset. After one, the parent listens
on its old port and the child calls it, under a key from the first link. They tell each other how many messages they had received, and repeat the rest. They try for as long as
the link is not needed, and then for 1.4 s. Then the round fails as before: the other end may have died. Jobs without MPI are as they were.

**Test.** `launch.Resets`, `launch.Launchers.MendTheirIdleConnectionsForMpisLastBarrier`.

**Cost.** A packet a second each way on every link of an MPI job's tree. A launcher keeps the last barrier's table. A launcher's death that shows as a reset fails a barrier 1.4 s later.
One more message in start-up's version 4.

**What failed.** At first node 0 could exit with the end of the barrier still on its way. It now waits for the acknowledgement.

An independent tester broke it twice more. Each mending had a new key and new counts, so the ends parted for good if a second reset took the answer. Both now go on from the first link.
And with the keepalives, a firewall's 3 s of resets are fatal while any rank waits in `MPI_Finalize`; many children or a stranger's calls can also use up the 1.4 s.

We let MPI's barriers wait for the start-up timeout instead, and undid that. A launcher that dies with unread data also shows as a reset, and its port refuses calls just as such a firewall does.
Another tester saw the survivors wait for 120 s without a message, in 6 runs of 6. A crash must be an error in 2 s, so calls that are refused for longer count as a cut.

So a reset that is not mended within 1.4 s during a barrier or `lc_init` still fails the job, and so does one before both launchers' ranks have called `MPI_Init` (`launch.ResetOpenBugs`).

The outage during a barrier was harmless before the keepalives, if nobody sent anything meanwhile. We kept the fix, since firewalls forget idle connections far more often than they reject live ones for seconds.

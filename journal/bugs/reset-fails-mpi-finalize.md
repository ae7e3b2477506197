# A reset between two launchers failed `MPI_Finalize`

**Showed.** An independent tester of the operator's tools reset the idle connection between two launchers. The job ran to its end, and then failed in MPI's last barrier.

**Cause.** That barrier passes through the launchers' tree, which lies idle for the whole job and was never made again.

**Fix.** Once a rank begins a session of PMI, its launcher's links get TCP keepalives, so that no firewall forgets them and both ends see a reset. After one, the parent listens
on its old port and the child calls it, under a key from the first link. They tell each other how many messages they had received, and repeat the rest. They try for as long as
the link is not needed, and then for the start-up timeout in MPI's barriers, or 1.4 s in `lc_init`. Then the round fails as before: the other end may have died. Jobs without MPI are as they were.

**Test.** `launch.Resets`, `launch.Launchers.MendTheirIdleConnectionsForMpisLastBarrier`.

**Cost.** A packet a second each way on every link of an MPI job's tree. A launcher keeps the last barrier's table. A launcher's death that shows as a reset fails MPI's barrier only after the start-up timeout, and can keep
another launcher from exiting until 20 s after the last barrier.
One more message in start-up's version 4, and a byte in each record.

**What failed.** At first node 0 could exit with the end of the barrier still on its way. It now waits for the acknowledgement.

An independent tester broke it twice more. With 1.4 s for MPI's barriers too, the keepalives made a firewall's 3 s of resets fatal while any rank waited in `MPI_Finalize`; many children or
a stranger's calls also used that time up. And each mending had a new key and new counts, so the ends parted for good if a second reset took the answer. Both now go on from the first link.

A reset before both launchers' ranks have called `MPI_Init` still fails the job (`launch.ResetOpenBugs`), and so does one that is not mended within 1.4 s during `lc_init`.

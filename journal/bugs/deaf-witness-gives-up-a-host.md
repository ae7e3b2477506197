# `--hosts` gave up a healthy host that the witness could have heard

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Only the command's link to some hosts was cut. It gave up one that was writing its results, with code 255. That took over 16 hosts, or a spare that had logged in late.

**Cause.** A daemon knew of at most 16 others, and of none that came after its start. But any host that had ended counted as a witness of its silence.

**Fix.** Each daemon knows of all, also of late ones. It tells 16 at each pulse, in turn.

**Test.** `launch.OutagesAmongMany`.

**Cost.** Each host is sent every host's address. Among 1,000 hosts a turn takes 31 s, so a sole witness is in time only for the rows of `docs/hosts.md` that allow 30 s or more.

## Beside another job

**Found by** a second such tester. Another job held the witness's port for UDP, so a healthy host was given up, and its output lost.

**Fix.** A daemon says whether it listens. One that does not, and whose ranks have succeeded, is a witness only after a further start-up timeout. At first it never was, and a tester of the fix had the command wait for a dead host for as long as the other job ran. To keep the port from the start would take one from the job's own ranks.

**Test.** `launch.OutagesBesideAnotherJob` and `launch.LossesBesideAnotherJob`.

**Cost.** If all such hosts are deaf, a dead host is given up 120 s later. A healthy one is still given up after an outage of 160 s.

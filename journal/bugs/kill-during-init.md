# A rank that ended or failed during `lc_init` was waited for for two minutes

**Showed.** A rank was killed just after the rendezvous, or could not open its trace file. The others, even on its own node, stayed in
`lc_init` until `LATECOMER_STARTUP_TIMEOUT`. So did those of a job of over 17 ranks if one was killed while the rendezvous built its tree.

**Cause.** Three gaps. After the last round of start-up, silence meant only that a rank was slow. While the tree was built, nobody watched
a member that its parent had yet to hear from. And a rank that failed between two rounds just left, which a launcher's link, PMI or the
caller's allgather does not notice while the process lives.

**Fix.** A rank binds its datagram socket before the others learn of it, so a closed port means that it has gone. Until the first
operation is decided, the watchdog reads the datagrams that ICMP returns, and believes those that carry its own MAC. That covers kills and
failures, on one node and between nodes, however the ranks met. The host of a deep tree keeps each member's link until it has attached,
and passes on any loss. A rank that fails between rounds says so in the next round.

**Test.** The five of `Start` in `lost_ranks_test.py`, and `CallersAllgather.AllRanksLearnOfOneThatFailsBetweenTheRounds`.

**Cost.** In a job of over 17 members, one more message from each to the host. A rank that fails between rounds returns only when the others
have reached the next.

**What failed.** At first every returned datagram was a loss. A second reading found that a firewall which rejects datagrams between just two nodes then
failed a start that used to succeed (`faults.a_firewall_that_rejects_datagrams_on_one_path_does_not_fail_the_start`). Now that holds only within a node. From
another node it ends the peer's time to start, and the usual rules of silence decide, with their probes through other nodes.

We also tried to give a rank that has never been heard from only the usual 1.3 s. Stops and cuts before the first heartbeat were then reported in time. But a healthy job
failed, in which the caller's allgather returned 3 s later on one rank, and we undid it. Such a rank is as silent as a stopped one, and no launcher bounds that delay.
A thread that answers for it meanwhile was not written. It would cover only the moments after the last round: if a rank stops earlier, the others wait inside PMI or the caller's allgather, which we cannot leave.

**What cannot be known.** A rank that ends before it has reached anybody is the same, to the others, as one that has yet to start. One that is
stopped, or cut off, before its first heartbeat is still given the start-up timeout. A death inside PMI's or the caller's allgather is theirs to report.

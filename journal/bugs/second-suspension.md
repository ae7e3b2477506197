# A job failed if a late node had run while the others were suspended again

**Found by** an independent tester (a model) of the promises, in 6 jobs of 6. A suspended job was resumed, suspended and resumed, and one node got each of those signals 3 s late.

**Cause.** While it ran, that node greeted the connections with which the others probe its kernel. They were stopped, and so did not take it for resumed. Afterwards the unread greeting meant "not stopped" for ever.

**Fix.** A process that has been back from a suspension for 0.15 s closes those connections, and probes afresh. From then on, it would hear a node that runs.

**What failed.** At first it closed them as it resumed, and our test failed in 1 run of 10 on loaded cores. A node that was stopped a moment later had greeted the new connections too.
With 30 ms between the two signals, that failed 4 jobs of 4, and now none of 4.

**Tests.** `faults.a_late_node_may_run_while_the_others_are_suspended_again` and `recovery.KernelProbing.*`.

**Cost.** Each suspension leaves one more connection from each watcher in the backlog of a node that stays stopped.

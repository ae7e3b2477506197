# A job failed if a late node had run while the others were suspended again

**Found by** an independent tester (a model) of the promises, in 6 jobs of 6. A suspended job was resumed, suspended and resumed, and one node got each of those signals 3 s late.

**Cause.** While it ran, that node greeted the connections with which the others probe its kernel. They were stopped, and so did not take it for resumed. Afterwards the unread greeting meant "not stopped" for ever.

**Fix.** A process that is back from a suspension closes those connections, and probes afresh.

**Test.** `faults.a_late_node_may_run_while_the_others_are_suspended_again`.

**Cost.** Each suspension leaves one more connection from each watcher in the backlog of a node that stays stopped.

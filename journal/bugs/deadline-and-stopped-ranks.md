# `LATECOMER_DEADLINE` did not end the wait for a stopped rank

**Showed.** With `LATECOMER_WAIT_FOR_STOPPED=1` and a deadline of 1 s, the job waited for ever if a node's first rank stopped, or any rank inside a call.

**Cause.** The deadline asked every node's engine who had not arrived. A stopped engine never answers, and a rank that stops inside a call has arrived.

**Fix.** A rank that has waited too long notes the operation on its node's board. Watchdogs pass that on to their partners, and whoever
watches a rank that stays stopped then complains. A stop for which no collective waits is still harmless, and so is a brief one.

**Test.** `faults.the_deadline_ends_the_wait_for_a_nodes_first_rank`, `faults.the_deadline_ends_the_wait_for_a_rank_stopped_inside_a_call`, and
`StoppedPeers.TheDeadlineEndsTheWaitHoweverFarAwayItPasses`.

**Cost.** A new datagram, `DeadlineNotice`, sent to each partner every round while an operation is overdue in a job that waits for stopped ranks.

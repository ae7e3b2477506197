# A node that stays stopped after a suspension is reported after 60 s: not fixed

**Found by** us, in the manual. Where stopped ranks are waited for, [a job that was suspended whole may resume unevenly](../waiting-for-stopped-ranks.md). So a node that is never resumed is an error only after 60 s.

**Tried.** A prototype waited 0.75 s for such a node. `faults.a_node_that_stays_stopped_after_a_suspension_is_reported_in_time` then passed 3 runs of 3.
But `faults.a_suspended_job_waits_for_nodes_that_resume_late` failed all 3, and evicted the healthy nodes that came last.

**Why no detector can do both.** Take two runs. In one a node is resumed 3 s after the others, and in the other never. For those 3 s its processes do nothing, and its kernel answers alike, so the others get the same packets.
An error within 2 s in the second run is then one in the first, which the manual says is harmless. Only whoever sends the signals knows the difference.

A program that prefers the 2 s turns `LATECOMER_WAIT_FOR_STOPPED` off. A kill or a cut of the stopped node is an error in time either way.

**Test.** The first of those two stays marked.

**Cost.** None, since the product is unchanged.

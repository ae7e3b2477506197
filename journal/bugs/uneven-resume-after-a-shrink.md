# A job that had shrunk failed at its next uneven resume

**Found by** an independent tester (a model) of the promises, in 3 jobs of 3. A rank died, and the job shrank. After a later suspension that rank's node resumed 3 s late, and its healthy rank was evicted.

**Cause.** A node counted as suspended only while its kernel answered for every rank that the job had started there.

**Fix.** Only members of the communicators that are still watched are probed.

**Test.** `faults.a_suspended_node_may_have_lost_a_rank_earlier`.

**Cost.** None known.

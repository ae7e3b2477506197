# A long fork still evicted its rank after a split or a shrink

**Found by** an independent tester (a model) of the promises, by reading. Our job then showed it in 2 runs of 2.

**Cause.** A process that [forks for long](long-fork-evicts-a-lone-rank.md) answers in advance those whose data may stall at it. It took those to be each node's first rank in the whole job.
But a communicator's data is sent by its own first rank on each node.

**Fix.** It answers the first ranks of the communicators that it is in.

**Test.** `faults.a_long_fork_may_stall_a_rank_that_is_not_its_nodes_first`.

**Cost.** Only 64 are answered in each 0.1 s. So a process whose communicators have different first ranks on hundreds of nodes gets round to each later. That was not measured.

# One dead link evicted a machine, beside a late rank or after an all-to-all

**Found by** an independent tester (a model) of the networks.

**Showed.** A link between two of four machines died. The data did not go round it if a rank was 0.1 s late, or if the job had made an all-to-all before.

**Causes.** A relay served only a target to which it was connected, and a rank that is not its node's first made such connections only when its own data stalled. And the four relays that were tried could all be on the target's own machine.

**Fix.** There is one relay for each third node, and it connects to any rank. A rank that knows no third node takes those nodes' first ranks after 0.4 s. With `LATECOMER_PATH_SETUP`, only paths that are in use serve.

**Test.** `faults.data_goes_round_a_dead_link_to_a_late_rank_that_is_not_first`, which failed before.

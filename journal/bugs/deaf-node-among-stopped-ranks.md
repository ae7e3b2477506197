# A node that turns deaf among stopped ranks can leave the survivors without a verdict

**Showed.** In the last play of all scenarios, `stopped_everywhere_and_a_node_is_lost` 9300146 gave errors in time, but no verdict. So did 2 of 40 jobs at 2348e0c, one with that seed. Both had a cut in one direction.
At c4d0b85 those two passed, and another of the 40 had an error 2.9 s late. So we may have brought this.

**Still open.** We had no time to trace it, and tried no fix. `faults.a_node_that_turns_deaf_among_stopped_ranks_ends_in_a_verdict` is expected to fail.

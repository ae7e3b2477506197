# A node that turned deaf among stopped ranks left the survivors without a verdict

**Showed.** In a play of all scenarios, `stopped_everywhere_and_a_node_is_lost` 9300146 gave errors in time, but no verdict. So did 2 of 40 jobs at 2348e0c, one with that seed. Both had a cut in one direction.
At c4d0b85 those two passed, and another of the 40 had an error 2.9 s late.

**Cause and fix.** Stopped ranks do not answer, so the roll call runs to its end. That tied with [the deaf node's giving up](deaf-nodes-spoil-the-verdict.md), and has the same cure.

**Test.** `faults.a_node_that_turns_deaf_among_stopped_ranks_ends_in_a_verdict`. It had wanted only the deaf node blamed, which no verdict could meet: the documents say that stopped ranks are blamed too. It now allows those, and still no rank that runs and hears.

# A starved first rank held up a large inquiry

**Showed.** Above 80 nodes, a job that was paused again and again completed nothing while any node's first rank had no core.

**Cause.** Only that rank took its node's steps in [the lockstep](no-progress-between-long-pauses.md).

**Fix.** The steps, and what is known of each neighbour, are on the node's board. The rank that inquires acts for its node, and so does any that is sent a step. A neighbour that does not answer
is asked at its next rank. A rank may be held up between seeing that a step is due and counting it, and `models/lockstep.pml` now has that.

**Test.** `recovery.StarvedFirstRank`, and `recovery.StopAndGo.ALargeJobNeedsOnlyOneRankOfEachNodeToGetACore`, with two ranks of three starved on every node.

**Cost.** Under 1 KiB more of shared memory for a communicator, touched only by such an inquiry. Each starved rank that is tried costs 20 ms.

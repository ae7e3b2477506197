# A mismatch within a node hung while its ranks waited for another communicator

**Found by** an independent tester (a model), as one hang in 95 random jobs with planted mismatches. It needed scripts, which no release has had by default.

**Showed.** Two ranks of a node started different short calls, and then waited for a sum on another communicator. The other nodes waited for the first call. Nobody got an error.

**Cause.** Under scripts, only a rank that waited for a communicator compared its node's entries. The engine's thread used to.

**Wrong guess.** That a right program hung too, because a rank that waits for one communicator plays no rows of another. It does play them.

**Fix.** The first process of each node also compares the entries whenever it looks for losses, at least every 100 ms.

**Test.** `Errors.ANodesRanksDisagreeAndThenWaitForAnotherCommunicator`.

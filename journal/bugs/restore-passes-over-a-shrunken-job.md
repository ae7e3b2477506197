# A restore gave an older checkpoint without an error

**Showed.** Ranks were left out of a shrink, the others saved and were all killed, and after a rejoin `lc_restore` gave the checkpoint from before.
In a job on one node a single kill would do, since a lone survivor's save succeeded with one copy.

**Cause.** Nobody alive knew of the newer saves, and nobody asked whether there could have been any.

**Fix.** A lone rank of a larger job cannot save. A restore is an error if the lost ranks [could have saved by themselves](../checkpoints-in-memory.md#a-checkpoint-that-may-be-outdated).

**Test.** `checkpoints.LeftOut`, and `Checkpoints.AMissingPartIsAnErrorThatLosesNothing` on one node.

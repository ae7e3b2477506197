# A restore refused a checkpoint that was whole

**Showed.** Workers saved on a split. One was paused, the rest shrank, split again, restored and saved. After a rejoin with it, `lc_restore` said that they had saved apart.

**Cause.** The second split had other ranks, and so counted as another branch.

**Fix.** A save [notes the branches that it takes over from](../checkpoints-in-memory.md#a-split-after-a-shrink).

**Test.** `Checkpoints.FewerRanksThatHaveRestoredOneTakeOverFromIt`.

# Restores on a split made an old checkpoint the newest

**Found by** an independent tester (a model), by reading dd2af8ce. We then showed it on real processes. No release had checkpoints.

**Showed.** Four nodes split into halves and saved on the world. One half was paused and left out. The other shrank, and saved again. The first half woke, and restored twice on its own split, which had not failed.
After the rejoin, `lc_restore` gave all ranks the first checkpoint, with success. After one such restore it gave an error, though the newest was whole.

**Cause.** Every save and restore takes the next number, and the highest wins. That is sound among the ranks that saved, since only one side of them may go on. But a split goes on without asking those.

**Fix.** A restore on another branch than the save's keeps its checkpoint's place in the order. Both jobs now get the newer checkpoint.

**Test.** `CheckpointChoice.IsNoNewerForRestoresOnASplit` has the choice. The job itself is not in the suite: its half must outlast a pause of both its ranks, which a busy machine does not guarantee.

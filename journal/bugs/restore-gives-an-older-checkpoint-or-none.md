# A restore gave an older checkpoint, or none, with success

**Found by** independent testers (models) of recovery and of the network, and by a reviewer (a model).

**Showed.**

- Two sets of ranks saved in turn, each without the other. After a rejoin, the one that had saved more often won, though it was the older.
- Ranks that a shrink had left out restored on their own healthy split, and got the checkpoint from before.
- A split of restarted ranks, or a job whose ranks had all been restarted, was told that nothing had been saved.
- Restores in doubt renumbered an old checkpoint until it outranked, and erased, the newest.
- After two shrinks and a rejoin, or a save on a new split of workers, a whole checkpoint was refused.

**Cause.** Numbers from histories that shared no rank were compared, and a restart lost what a rank had known.

**Fix.** [One rule](../which-checkpoint-is-newest.md) replaces lines, branches, forebears and blame.

**Tests.** `checkpoints.Histories` has each, and `checkpoints.RandomHistories*` fail at every seed before the fix. `models/marks.pml` checks the rule.

**Cost.** A job whose ranks are all restarted after a save now gets `LC_ERR_CHECKPOINT_LOST`. A save has one more barrier, and start-up under `--max-restarts` one more round.

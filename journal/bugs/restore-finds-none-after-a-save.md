# A restore found no checkpoint, and no error, after a confirmed save

**Found by** an independent tester (a model), at dd2af8ce. No release had checkpoints.

**Showed.** Twice, `lc_restore` succeeded with no parts where `LC_ERR_CHECKPOINT_LOST` was due, so the guide's program started afresh without a word.
On two nodes, node 0 was restarted, node 1 was paused before the restore, and node 0 shrank. On four, a rank was paused before the first save, and the rest shrank, saved and crashed.

**Cause.** Ranks had to vouch that their checkpoint was the newest, but nobody had to vouch that there was none.

**Fix.** The same rule now holds for both. A restarted rank cannot vouch until it has saved or restored, unless the whole job was restarted with it, as the guide says.

**A hole in that fix,** found by its second reader. A rank on a replacement machine did not count as restarted, since only its own launcher told it so. It vouched that nothing was saved, and counted as a witness for others.
A rank is now new if its `LATECOMER_RESTART_COUNT` is not 0. The test of that fails if the replacement is denied that variable, as before the fix. We did not run it on the earlier build.

**Tests.** Three in `LeftOut` of `tests/checkpoints/faults_test.py`.

**Cost.** A job that loses half of its ranks before its first save can get the error though nothing was saved. No rank that is left can tell the two apart.

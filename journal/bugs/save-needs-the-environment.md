# A save failed after the program had cleared its environment

**Found by** an independent tester (a model) of the new rule for checkpoints. No release had it.

**Showed.** Under `--max-restarts`, a save after `clearenv` aborted its communicator.

**Cause.** Each write of the marks looked the launcher's file up in the environment anew.

**Fix.** Its number is noted at `lc_init`.

**Test.** `MarksFile.KeepsStagesApartAndOutlastsAKillAtAnyTime`.

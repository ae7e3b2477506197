# A crash before the first lc_init left an earlier job in the trace folder

**Showed.** An independent tester of the operator's tools killed a rank before its `lc_init`, under `--max-restarts`. The job was recorded in `rejoined-TIME`, and `latecomer workload` read an earlier job's files without a word.

**Cause.** Every restarted rank said that it was rejoining, even if there had been no world.

**Fix.** It says so only if one of its `lc_init` calls has succeeded before. The launcher reads that in the rank's file of stages.

**Test.** `report.Trace`, which also checks that a restart of all ranks still keeps the first recording.

**Cost.** The launcher holds one more descriptor for each rank under `--max-restarts`.

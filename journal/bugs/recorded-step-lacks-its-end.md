# `bench --record` lacked much of the last step

**Showed.** An independent tester of the operator's tools counted 6 or 8 of a step's 12 posts under `LATECOMER_PATHS`, with exit code 0. We had brought this ourselves, with the spool.

**Cause.** The benchmark reads the library's file back, and flushed it through stdio, which the file no longer uses. The tests only recorded an early step.

**Fix.** It asks the library, through `lc_flush_paths` of the private interface.

**Test.** `report.Records.test_the_last_step_is_recorded_in_full_too`.

**Cost.** None.

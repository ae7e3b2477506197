# A recording could not be read after a full disk or an early crash

**Showed.** An independent tester of the tools filled the disk after 130 steps, and `latecomer workload` refused all of them. A rank that was killed after 14 steps had "no step".

**Cause.** The disk had cut the last row in two. And rows were written only 64 at a time.

**Fix.** The reader leaves out a last row that has no end. The first 64 rows are written one by one.

**Test.** `test_a_row_that_a_full_disk_has_cut_short_is_left_out` and `test_steps_before_an_early_crash_are_kept_and_so_are_those_after_the_rejoin` in `tests/report/trace_test.py`.

**Cost.** 63 more writes in a recorded run.

# `bench --parts N --record` recorded an almost empty step

**Showed.** Found by a tester of another fix. With three parts, the record had 0 to 4 of 30 posts, and often no message.

**Cause.** The record took the operations entered from the rank's arrival on. That is dated after the work on the parts, when most have been entered.

**Fix.** It takes those entered since the previous step ended.

**Test.** `test_a_step_in_parts_is_recorded_in_full`, in `report.Records`.

**Cost.** None.

**What failed.** Nothing else was tried.

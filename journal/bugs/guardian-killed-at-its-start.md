# A guardian that is killed in its first milliseconds gives exit code 1 (open)

**Found by** an independent tester (a model) of the launcher's fixes, by random faults.

**Showed.** The ranks finished with 0, and the launcher then killed "what has outlived the ranks".

**Cause,** by reading. The launcher knows the canaries as the guardian's children. One that is already an orphan then counts as a rank's leftover.

**Not tried.** It was found as the work ended.

**Test.** `test_a_guardian_that_is_killed_at_its_start_spoils_no_exit_code` is marked.

**Cost.** None, since the product is unchanged.

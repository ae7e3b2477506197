# A job that used Gloo waited in `new_group` for a rank that had been killed

**Showed.** From reading, and then reproduced: on one machine under `latecomer run` without `MASTER_ADDR`, the others waited until the timeout. An independent tester
of the bindings also found that they waited for a late rank for the store's timeout, and not the group's, and that a job
of ours waited in `new_group(backend="gloo")` even for a rank that had exited.

**Cause.** Our store is a file there, so no server ends with rank 0, and a killed rank leaves no mark. The barrier before Gloo's own wait took the wrong timeout,
and went by the default group's back end.

**Fix.** Each rank locks a byte of a file beside the store for as long as it lives, and that barrier tests the locks. It fails after the group's timeout, and is made
for any group that is not ours. The first rank to stop waiting decides for all, and so it is in the barrier before a group of ours.

**Test.** `test_nor_for_one_that_is_killed`, `test_an_exit_ends_the_wait_for_a_gloo_group_beside_ours` and `test_a_rank_that_comes_after_a_groups_timeout_fails_too_and_all_may_try_again` in `torch.Exits`.

**Cost.** One descriptor, and one more call to the store for each rank and group. A rank that dies in the moment between that barrier and Gloo's own exchange of addresses is still waited for until the timeout.

**What failed.** At first each rank decided for itself. The same tester let a rank come after the others' timeout: it found the barrier full, and hung in Gloo alone.

The decision first used `compare_set`. A tester of the fix found that stores written in Python lack it, so it now uses `add` alone (`test_groups_are_made_on_a_store_that_is_written_in_python`).

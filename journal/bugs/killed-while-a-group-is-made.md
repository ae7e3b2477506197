# PyTorch: a rank that was killed while a group was made was waited for until the timeout

**Showed.** Known from reading, and then reproduced: a rank died in `new_group` after all had met. An independent tester of the bindings hit that with 24 of 46 random kills.
The others waited for the store's timeout, 30 minutes by default.

**Cause.** The members then exchange their places, and Gloo its addresses for `send` and `recv`, by waits in the store that nothing can interrupt.

**Fix.** For a group of ours, both exchanges go through a store that polls, and gives up once the default group has lost a rank.

**Test.** `torch.Exits.test_a_rank_that_is_killed_while_a_group_of_ours_is_made_is_not_waited_for`.

**Cost.** One more key in the store for each that is set, and up to 10 ms for each exchange.

**What failed.** A tester of the fix found that a store's timeout of zero, which means none, ended the wait at once (`test_and_on_one_that_has_no_timeout`).

**Gloo's own waits** were left at first: for the connection of a rank that has given its address, and all of `new_group(backend="gloo")`. An independent tester (a model) of the back end found that the first took 150 s.
Both now run on another thread, which is left behind once a member is known to be lost (`test_a_rank_that_is_killed_as_gloo_connects_is_not_waited_for`). A job whose default group is Gloo's behaves as without us.

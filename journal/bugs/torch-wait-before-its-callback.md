# A handle's wait returned before its future's callback

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** A callback divided a sum in place, and the program waited for the handle. Ranks read the undivided sum at random. Gloo runs the callbacks before it completes the handle.

**Cause.** A callback has a turn of its own, behind its collective's.

**Fix.** The handle remembers the last callback that derives from its future. `wait` and `is_completed` cover that turn, except within one of the group's own callbacks.

**Test.** `test_a_handle_is_complete_only_after_the_callbacks_of_its_future`.

**Cost.** The wait also lasts for the collectives between its own and the callback's line. A callback that waits for the program to pass that wait now deadlocks, as on Gloo.

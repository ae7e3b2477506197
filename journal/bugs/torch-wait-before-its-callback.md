# A handle's wait returned before its future's callback

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** A callback divided a sum in place, and the program waited for the handle. Ranks read the undivided sum at random. Gloo runs the callbacks before it completes the handle.

**Cause.** A callback has a turn of its own, behind its collective's.

**Fix.** The handle remembers the last callback that derives from its future. `wait` and `is_completed` cover that turn, except within one of the group's own callbacks.

**Test.** `test_a_handle_is_complete_only_after_the_callbacks_of_its_future`.

**Cost.** The wait also lasts for the collectives between its own and the callback's line, and so deadlocks if another rank joins one of those only after the wait. Gloo does not.
Running the callback ahead of them would break the manual's promise that it sees their results, and a wrong value is worse than a timeout. A callback that waits for the program to pass that wait now deadlocks, as on Gloo.

**What failed.** At first each derived future kept the handle. A tester of the fix saw a log of small futures keep every step's tensor.

Two cures for the deadlock were tried, as wrappers of the wait that act after one second. Each ended it. Each also gave a wrong value when the other rank was merely 2 s late for the second sum.

| After a second, the wait | The program reads, for 1 | The callback reads of the second sum, for 2 |
|---|---|---|
| returns without the callback | **2** | 2 |
| runs the callback early | 1 | **1** |

No other patience would do, since a rank that is late and one that waits for ours look the same from here.

**No fix exists.** For that program, three things are asked. The callback comes after the second collective, as the released manual promises. The wait comes after the callback, as on Gloo. And the second collective comes after the wait, since the other rank joins it only then.
That is a circle, so one must go. Giving up either of the first two gives a wrong value in programs that look the same up to that wait. The changelog has the step for the third.

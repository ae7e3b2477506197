# A watchdog that slept on a lock raised a false alarm

**Showed.** In a test, a thread was held up for 1.5 s while it freed a communicator. Its rank was lost to all its other communicators.

**Cause.** The watchdog waited for that thread's lock, and sent nothing meanwhile. Another rank of the node stood in only if the holder was the main thread.

**Fix.** While it waits for one of its own locks, the watchdog sends proxy heartbeats for itself. For any other lock, a proxy now counts every runnable thread.

**Test.** `Watchdog.AThreadThatIsHeldUpWithItsLockRaisesNoAlarm` and `ProcessState.AThirdThreadCountsSinceItMayHoldALockThatTheOthersWaitFor`.

**Cost.** For an overdue process of more than two threads, a proxy reads one more file for each thread.

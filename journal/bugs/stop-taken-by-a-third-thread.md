# A stop was seen late if a third thread took it

**Showed.** In a test, one thread of a process had stopped, and its main thread and watchdog could not yet follow. The process did not count as stopped.

**Cause.** Only those two were looked at. Once any thread has taken the signal it is pending no more, and the others show the stop only when they get a core.

**Fix.** If the process has further threads, all are looked at, and one that a signal has stopped is enough.

**Test.** `ProcessState.AStopCountsWhileOnlyAThirdThreadHasTakenIt`.

**Cost.** For an overdue process of more than two threads, one more file is read for each thread.

# A dead daemon was called for ever if a login took over a second

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** The command still ran 70 s after the job had finished, after 55 logins. Node 0 got no spare.

**Cause.** "No more calls" was written as "calls until now", and was then judged by a clock that had been read earlier. The answer that the daemon is gone also counted as hearing from it.

**Fix.** It is written as time zero, and that answer is no sign of life.

**Test.** `test_a_dead_daemon_is_called_only_once_*` in `launch.HostsThatFail`, which hung before.

**Cost.** None.

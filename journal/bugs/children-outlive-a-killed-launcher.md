# A rank's children outlived a killed launcher

**Showed.** After SIGKILL to the launcher, a child that a rank had started with `env -i` ran on.

**Cause.** The guardian knew the job's processes only by a mark in their environment.

**Fix.** The mark is also in the soft limit on file locks, which every descendant inherits and Linux does not enforce. Descendants of marked
processes are killed too. We did not make the guardian their subreaper. It would have to be the ranks' parent, and then stopping the process
that the user started would no longer stop the launcher.

**Test.** `launch.Launcher.LeavesNothingBehindThatHasAnEnvironmentOfItsOwn`.

**Cost.** `ulimit -x` shows an odd number in a rank. An orphan that has changed both marks is still missed.

# Two threads that opened libfabric at once raced on the environment

**Showed.** CI failed by chance: ThreadSanitizer reported a race in `bootstrap.CallersAllgather.AutoChoosesTcpIfProvidersDiffer`, whose ranks are threads. Under load it failed 43 of 120 runs.

**Cause.** A domain sets a variable for `rxm` while it opens, under a lock. But it looked for its provider before it took that lock, and libfabric reads the variable then too.

**Fix.** The search is under the lock as well.

**Test.** That test, in the `tsan` preset. It then passed 500 runs of 500, six at a time. Two of 240 runs had failed just after the build. We kept no output of those. Several `ctest`s at once can spoil their own lists of tests then, as we saw later.

**Cost.** None.

# An uncaught exception beside a thread hung the job

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** The other ranks got no error while a thread of the failed rank went on with its collectives.

**Cause.** Python waits for its threads before it runs exit handlers, and ours was the one to abort.

**Fix.** The abort is also registered with `threading`, to run before that wait and before that of a thread pool. `sys.exit(1)` beside such a thread is not covered: Python shows its code to nobody until the threads have ended.

**Test.** `python.Leaving`.

**Cost.** None is known. Nothing was timed.

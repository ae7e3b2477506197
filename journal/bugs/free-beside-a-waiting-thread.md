# A free beside a waiting thread, or a test in the idle hook, crashed the rank

**Found by** an independent tester (a model) of the core.

**Cause.** `lc_comm_free` destroyed the communicator while another thread was still on its way out of `lc_wait`. And `lc_test` called the idle hook from within that hook, until the stack was full.

**Fix.** Every call holds a reference, and the last to leave destroys the communicator. A free that waited instead would hang in an exit handler that had interrupted the wait. A thread does not enter the hook twice.

**Test.** `runtime.callers_*`.

**Cost,** not timed. A few atomic additions a call.

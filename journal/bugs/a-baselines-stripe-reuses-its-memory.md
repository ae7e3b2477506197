# A baseline's stripe reused memory that it might have to send again

**Showed.** Found by reading, and then played. With two engines on a node, a connection of the stripe swallowed its writes and was reset. `doubling`
failed, and blamed a healthy rank: "its node changed a buffer that was still being sent". The checksum caught the change, so no answer was wrong.
The library's own schedule ends with a commit, and is not affected.

**Cause.** A baseline's blocks [wait for acknowledgements](../baselines-and-reconnection.md), but only the main engine kept that mark. A stripe
finished once its payloads had been written.

**Fix.** Each engine has a mark, and a block is lent only behind all of them. Whether acknowledgements are overdue is judged by the commits, and not by the
engine's next send. The main engine wakes a stripe that has to ask for them.

**Options that lost.** The marks alone: a stripe sleeps through short operations, and TCP acknowledges by itself only after a second or two. Each short sum
meanwhile takes a new block, and a pool has 1,024. Asking at the end of every stripe, or waiting there for the answer, would slow the baselines in a usual step.

**Test.** `runtime.baselines_reconnect_a_stripe`. Its first case failed before. `ShortSumsAfterALongOneDoNotRunOutOfMemory` fails at call 1,025 with the marks alone.
Without just the waking it passed on two cores, where its sums outlast the 100 ms for which an idle engine sleeps.

**Cost.** A striped baseline's blocks alternate where one was reused, as those of the others do. That was not timed.

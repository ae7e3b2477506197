# With direct reads, a rank that gave up spoiled the others' sum

**Found by** an independent tester (a model) of direct reads, and again by a cold review (by a model) of the data path.

**Showed.** With `LATECOMER_DIRECT_READS=1`, a `return`, an exception, a `thread_local`'s destructor or a newer exit handler freed an input in flight. The other ranks got `LC_OK` and a wrong sum.

**Cause.** The node's ranks read a private input where it lay, for as long as its operation lasted. The [rescue](direct-reads-at-exit.md) was an exit handler, and none runs before those destructors.

**Fix.** [Direct reads](../direct-reads.md) are deleted, with their trials, their thread, the late copies and the exit handler. They were off by default, and had given wrong sums three times.
That also ends a fork's wait for the lock on exit handlers, and the folds that were dropped in silence when a read failed. Slices stay, for the inputs that a rank on a crowded core does not map.

**Test.** `runtime.vanishing_inputs.*` free an input in flight, also with the old variable set. The tests of the mechanism went with it.

**Cost.** None with default settings. Those who had turned it on lose up to a sixth of a step's communication: 8.1 ms for 6.7, on four nodes of eight ranks.

# ThreadSanitizer reported a race in `runtime.stripes` that is none

**Showed.** Now and then, in an in-place sum over libfabric with three engines: a rank's copying of a piece into its buffer was said to race with an
earlier read of that buffer, whose stack was lost. All sums were right.

**Cause.** The read is the main engine's `fold_final`, in the rank's own process. The engine publishes the fold in its cell, a stripe's engine
in *another process* sees that and later stores the result, and the rank sees that and copies the piece out. So the two are ordered, but
ThreadSanitizer follows only one process. The report can be forced. One node's ranks sleep, so that their engine folds, and the other node's main
engine is stopped, so that pieces come but no commit. That gave it in 5 of 5 runs.

To rule out a real race, 7,070 pauses were put into folds and tasks of in-place sums with local completion, 206 of them into refetches. No input
changed under a reader.

**Fix.** Under ThreadSanitizer only, the rank loads the fold's cells before it copies: 0 of 5 runs. A load orders only what had been published
by then, so a fold that really is still reading is reported as before. A suppression lost, since it would hide that too.

**Test.** `runtime.pieces_before_the_commit` in the `tsan` preset. It failed 4 of 4 runs without the fix, and none of 8 with it.

**Cost.** None in other builds.

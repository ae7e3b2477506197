# After two rejoins through one handle, the world in between could be shrunk

**Found by** an independent tester (a model) of the promises.

**How it showed.** A program rejoined through its first world, lost the second, and rejoined through the first again. The second could then be shrunk, and go on beside the third.

**Cause.** A new world's generation was that of the handle plus one. For the same reason, the world of a second `lc_init` that had missed two rejoins of the first
was born superseded by its own rejoin, and could never be shrunk.

**Fix.** All worlds that came of one `lc_init` share their latest generation. A rejoin takes the next, or the process's latest if that is higher.
Two lines then have worlds of one age, which must both stay shrinkable. But a second tester shrank one that had failed *before* the other's rejoin, so a shrink also compares those two times.

**Test.** `runtime.rivals`.

**Cost.** None is known. Nothing was timed.

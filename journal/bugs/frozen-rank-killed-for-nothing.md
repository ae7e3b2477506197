# A stopped rank was killed though it could not be restarted

**Showed.** The environment named a named pipe, so no rank could be restarted. One was paused for 18 s. Its launcher killed it, and then refused the restart, which ended the job. Resumed, it would have rejoined.

**Cause.** The kill checked only the count of restarts.

**Fix.** It asks all that a restart asks, but for whether an inherited file can be opened again.

**Test.** `launch.StoppedRanks`.

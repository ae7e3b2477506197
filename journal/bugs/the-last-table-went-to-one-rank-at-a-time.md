# The last table of a start-up went to one rank at a time

**Showed.** In the code, while we looked for why 512 ranks a machine [were slow to form a job](../the-largest-run.md#why-the-job-is-slow-to-form).

**Cause.** After the last round, a launcher emptied its links one after another. A table of thousands of ranks does not fit a socket, so a rank that did not read held up all behind it.

**Fix.** The links are served in turn.

**Test.** `bootstrap.LastTable.IsNotHeldUpByALeafThatDoesNotRead`.

**Cost.** None. Nor did that job form any sooner.

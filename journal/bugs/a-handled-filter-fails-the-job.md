# A filter's failure gave exit code 1, though its script had dealt with it

**Found by** the author (a model) of [the fix that caused it](a-collected-filters-failure.md).

**Showed.** `filter & wait $! || fallback` gave 1. It gave 0 at 0bf2be43.

**Cause.** The launcher learns the status of every background filter. A shell collects all its children alike, so nothing outside it shows whether the script has asked.

**Fix.** The launcher reads that shell's script. If each `&` is followed by a tested `wait $...`, before the next one and within its loop or function, it answers for those filters, as for commands in the foreground.

**What failed.** At first we only counted both. An independent tester (a model) of the fix hid a failure behind two `wait`s for one process, and behind a loop, and had a right script fail for an `&` in a comment.

**Tests.** Five cases in `launch.CollectedFilters`.

**Cost.** One reading of the script for each background filter that is seen. A script that keeps the status and then ignores it loses output with code 0, as at 0bf2be43.
With two background processes at once, a failure that is handled still gives 1 (`two_filters_at_once`, marked).

A second tester of the fix hid a failure behind `echo $?`, and behind a `wait` in a comment at the end of a line. Now a message does not count, and such comments are skipped. A list of the commands that do count lost: a third tester passed the status to a function.
A `wait` with `2>` counts too. An `&` in a file that the script sources is still not seen (`of_a_sourced_file`, marked). To excuse no script that sources anything would fail most that handle their filters.

**Later.** [The fix was deleted](a-tested-wait-hides-a-filters-failure.md).

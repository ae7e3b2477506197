# A filter's failure gave exit code 1, though its script had dealt with it

**Found by** the author (a model) of [the fix that caused it](a-collected-filters-failure.md).

**Showed.** `filter & wait $! || fallback` gave 1. It gave 0 at 0bf2be43.

**Cause.** The launcher learns the status of every background filter. A shell collects all its children alike, so nothing outside it shows whether the script has asked.

**Fix.** The launcher reads that shell's script. If it tests as many `wait $...` as it has `&`, it answers for those filters, as for commands in the foreground.

**Option that lost** (reasoned). To excuse any script with one tested `wait` would hide the failure of its second filter.

**Tests.** Three cases in `launch.CollectedFilters`.

**Cost.** One reading of the script for each background filter that is seen. A script that keeps the status and then ignores it loses output with code 0, as at 0bf2be43.
Where the counts differ, as with one loop of `wait` for two `&` or an `&` in a comment, a failure still gives 1.

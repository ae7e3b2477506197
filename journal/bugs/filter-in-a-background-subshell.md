# A filter's failure within a background subshell gave exit code 0

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** `{ gzip <pipe >/dev/full && echo stored; } & ...; wait` gave 0, and so did a function in the background.

**Cause.** The subshell reads no pipe, so the launcher did not follow it. And `gzip` is in its foreground.

**Fix.** The launcher also follows the subshells around a filter. Such a subshell counts only if it has failed after that filter did.

**Tests.** Two cases in `launch.CollectedFilters`.

**Cost.** A few more reads of `/proc` for each new filter. Not measured.

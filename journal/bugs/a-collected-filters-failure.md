# A filter's failure was lost when its script collected it

**Found by** a reader (a model) of [an earlier fix's limits](lost-output-and-exit-code-0.md).

**Showed.** `exec > >(gzip >/dev/full)` or `gzip <pipe >/dev/full & ...; wait` gave exit code 0. So did `>(sort | gzip >/dev/full)`, and a filter that got SIGKILL while its rank ran.

**Cause.** A shell collects such children in passing and drops their status. A subshell's code 1 might have been `grep`'s, and a kill the script's own.

**Fix.** The launcher keeps a pidfd for each filter that a shell feeds itself or has put in the background, and for the filters below those. From Linux 6.15 on, that gives the status after anybody has collected it.
A subshell's code 1 counts if a filter below it has failed. SIGKILL counts for a filter that its parent feeds, since a script ends that by closing the pipe.

An independent tester (a model) of the operator's tools then found that code 255, as from `ssh`, was taken for a signal. It counts too (`and_one_that_gives_255_meanwhile`).

A third found that a command in the foreground was taken for one in the background while it called `system`, which ignores INT too. Its children and its other signals now tell them apart.

**Tests.** `launch.CollectedFilters`, and `so_does_one_that_is_killed_while_its_rank_runs` in `launch.Remains`.

**Cost.** `filter & wait $! || fallback` gave 1, until [a later fix](a-handled-filter-fails-the-job.md).

**What is left.**
- A filter that lives only between two looks (marked in `launch.RemainsOpenBugs`), and older kernels. Only [tracing the script](tracing-a-ranks-script.md) sees those.
- A command in the foreground. Its status goes to the script, and `a | b; true` makes the same system calls as `a | b || true`.
- TERM from outside, which the kernel does not tell from the script's own `kill $!`.

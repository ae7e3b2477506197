# A tested `wait` hid another filter's failure

**Found by** a tester (a model) of [the fix that caused it](a-handled-filter-fails-the-job.md).

**Showed.** A sourced file started a filter in the background, which failed. The script tested its `wait` for another process, and the job lost its output with exit code 0.

**Cause.** The launcher read the script with a regular expression, and excused all its background filters if each `&` that it found was followed by a tested `wait`. Three testers had each fooled an earlier form of it.

**Fix.** The launcher reads no script for this. Any background filter that it has seen fail counts. The parser is last in 90f3ae10.

| Option | Outcome |
|---|---|
| Excuse no script that sources a file | Not built. It mends one case of a guess. |
| Count no filter, as `mpirun` does | Not built. Lost output would give exit code 0 again. |

**Test.** `test_so_it_does_whatever_the_script_makes_of_its_wait` in `launch.CollectedFilters`.

**Cost.** `filter & wait $! || fallback` gives exit code 1. Such a script must write `{ filter || fallback; } &`.

**No longer counted as bugs.** A script that ignores a foreground filter's failure, or a feeder's death, gets exit code 0 under `mpirun` too. Both are rules in [the manual](../../docs/launching.md#what-a-script-answers-for), with the filters that the launcher cannot see. Their marked tests are gone.

# Output was lost, and the launcher exited with 0

**Showed.** Ctrl-C ended a script's `tac`, the program caught the signal and exited with 0, and so did the launcher. A background copy of the results was killed after `--grace`, with a message and exit code 0.

**Cause.** The launcher counted a loss only if it saw a live process that read a pipe. A signal to the whole group ends that before the launcher looks, and a writer need read no pipe.

**Fix.** Two rules need no looking. After INT, TERM, HUP or QUIT the exit code is 128 plus the first such signal, whatever the ranks did; their statuses are in the summary. Killing any leftover gives 1.
USR1 and USR2 do not end a job, so for those `tools/launch/lost_output.cpp` looks for traces: an inheritable pipe that has no reader, or a process that died of the signal and is left for the launcher to collect.
Such a process also counts if it crashed, or died of any signal after it was seen to read a pipe.

**Options that lost.**
- *128 plus the signal only in place of 0.* The code would then depend on how each rank took the signal.
- *Count every rank that has ended before the launcher could look.* A plain program that saves quickly would fail by chance. It counts only if the rank has ever collected a child, which its children's page faults show.
- *Count every orphan that dies of a signal.* `monitor & ...; kill $!` would fail by chance, depending on who collects the monitor.
- *Count a filter's own exit status.* `grep` gives 1 when nothing matches.

**Test.** `launch.ExitCodes` and `launch.SignalsAndFilters`; ten of their tests failed without the fix. Those that expected 0, or a rank's own code, after such a signal or a killed leftover expect the new codes.

**Cost.** A script that leaves a daemon fails. The launcher reads `/proc` once for each batch of ranks that end: with 256 ranks that end over 0.26 s, a job took 0.69 to 0.82 s against 0.72 to 0.75 s,
and 1.2 to 1.5 s of processor time against 1.0 s (three runs each, three cores of a busy machine).

**What is left.** A script that collects a dead child, ignores its status and closes the pipe before the launcher looks has hidden the loss. So has one whose filter is killed by TERM or KILL while the rank runs, and which writes no more.

**Before the ranks start, found by a second tester.** A launcher that a script had put in the background ignored INT and QUIT while it waited for other machines, and would then have run the job.
It restores both at its start. A test in `launch.ExitCodes` failed before.

**A filter's own failure, tried again.** `exec ./md > >(gzip >/dev/full)` now gives 1. The launcher looks for filters whenever the job's age has doubled, and reads a dead one's name before it collects it, so code 1 from `grep`
and its like can be left out. To count every orphan that fails would have failed healthy jobs, whose helpers often exit with 1 when their parent goes. Test: `a_filter_that_fails_fails_the_job_but_grep_may_find_nothing`.

No launcher can judge the rest. A filter that the script ends with `kill -9 $!` and one that runs out of memory leave the same status, and the kernel does not keep the sender. A subshell's code 1 may be `grep`'s or `gzip`'s.
A status that the script has collected is one that it may have dealt with, as in `gzip || fallback`. [A later fix](a-collected-filters-failure.md) found ways to judge most of these after all.

# What a rank's script had started got no grace

**Showed.** After SIGTERM, a program below a wrapper script was killed within 70 ms, in the middle of its checkpoint. And a script's output filter
(`> >(xz > log)`) was killed before it had drained, with exit code 0. An independent tester of the operator's tools found both.

**Cause.** The launcher killed all its descendants as soon as its own children had ended.

**Fix.** The grace is for all of the job's processes, and begins with a signal or with the last rank's end, whichever is first. The launcher ends when they
are gone, and names what it has to kill. If one of those reads a pipe, named or not, it is a filter that had not finished, and the exit code is 1.

Another tester found two gaps. A monitor that held a filter's pipe open kept it from finishing, and the log was lost with exit code 0. So what reads no pipe is now killed first, and the rest
get the grace again. And an MPI program whose script had died of a signal was sent a second one, in its checkpoint. No abort now follows a signal. A third found that a filter on a named pipe was not taken for one (`PassesThroughANamedPipeThatAMonitorHoldsOpen`).

A fourth found two more logs that were lost with exit code 0. A filter may open its named pipe itself (`PassesThroughAFilterThatOpensItsNamedPipeItself`). And a signal that the launcher passes on ends
filters too. They cannot be spared, since the program itself may read a pipe, so that is now a message and exit code 1 (`InAFilterThatASignalEndsFailsTheJob`).
A filter that catches the signal, and whose end a script collects, is that script's to report.

A fifth found that this look at every open file hung with a file server, before the signal was passed on. It now asks no server (`launch.HungFileServer`). And a child that has only inherited a rank's here-document is no longer taken for one (`launch.SignalsAndFilters`).

**What failed.** A leftover whose input is a pipe or a here-document gives exit code 1 (`launch.ExitCodeOpenBugs`). No rule can spare it. `echo "$results" | upload &` and `echo "$settings" | monitor &`
make the same system calls: each reads its pipe to the end, and then waits on something else. Killing the first loses output, which must not exit with 0. The same holds for here-documents,
which shells pass as pipes, and for such a process that a signal ends, as the `awk` of `vmstat | awk >file &`. Ctrl-C, or another signal to the group, can end a filter
before the launcher looks, and its output is then lost with exit code 0 (`launch.FilterOpenBugs`). We tried counting every process that was dead of that signal by then, and undid it: a dead process
shows no files, so any helper that had been killed earlier gave a complete run exit code 1, as with `vmstat 1 >log & exec program` and two SIGUSR1. If the script collects the filter first, the kernel
keeps no trace of it at all. Waiting only for those that hold the ranks' output would miss a filter that writes to a file. Before a restart, what the rank has left is still
killed at once, its filter too: the old program may be among it, and the others are waiting.

**Test.** `launch.Launcher.AProgramKeepsItsGraceWhenTheSignalHasEndedItsScript`, `launch.Output.PassesThroughAFilterThatOutlivesItsRank` and
`InAFilterThatOutlivesTheGraceFailsTheJob`, `PassesThroughAFilterWhosePipeAMonitorHoldsOpen` and `launch.Launchers.AnMpiProgramBelowAScriptGetsItsSignalOnce`.

**Cost.** A job that leaves a daemon running ends `--grace` seconds later. Every launcher reads `/proc` once as it ends.

# Which inputs allow a restart

**The problem.** A restarted rank must get all of its input again. The launcher had a list of dangers, and took all else for harmless. Testers found [four more](bugs/restart-gets-the-rest-of-its-input.md), after three earlier rounds of the same.

**The rule.** Each inherited descriptor has one of five kinds (`tools/launch/inherited.hpp`), and the last is "unknown", which forbids restarts. A new kind of descriptor can now cost a restart, but no answer.

| Question | Chosen | What lost, and why |
|---|---|---|
| A pipe of which we have both ends | It is watched like any other. Only `MAKEFLAGS` excuses one | To excuse all such was the first bug |
| A socket | No restart, and the launcher says so at the start | inotify does not see `recv`. `SO_PEEK_OFF` counts what was read, but changes the program's own peeks. A poll misses what a rank has already taken. To close it for the restart would look like an empty input to `while read`. All reasoned |
| The sockets of a launcher above us | Ours have a mark, or a variable that names them. So has `PMI_FD` | To trust whatever `mpiexec` holds would also trust a user's socket that has passed through it. So restarts below MPICH's `mpiexec` now need a descriptor closed |
| A terminal | Safe until it has been read, while we run in the foreground | Always safe: pasted input is lost. Any read counts: the shell's own reads would forbid restarts of every background job |
| A container's named pipe | An `O_PATH` handle, whose link count says whether it still exists | A handle for every pipe: on NFS that keeps a removed one alive under another name |

**What is still a list of dangers.** Named pipes that a rank opens by itself. The kernel tells an unprivileged process of no `open`, and [tracing](tracing-a-ranks-script.md) breaks container starters and debuggers. The folders that the command names are now watched too, which closes the case that once had a marked test.
A sweep of all pipes that this user's processes hold, at the restart, would find most of the rest. It was not built: any other job's pipe would forbid the restart, [as once happened](bugs/a-restart-skips-a-ranks-own-pipe.md). `launch.InputOpenBugs` has a marked test, and [`torchrun` loses the same line](wrong-without-our-launcher.md).

**What failed.** At first a listening socket was unknown too. A tester (a model) found that no rank was then restarted below `srun --mpi=pmix`, which leaves one to every task. We had tried only `none` and `pmi2`.

**Wrong guess.** We thought that a launcher below a launcher could restart its ranks. It never could, since the outer one's file of stages looked like an input that had been written to.

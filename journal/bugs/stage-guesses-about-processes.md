# Right MPI programs were refused on guesses about processes

**Found by** a reader (a model) who compared the code with Linux's manual.

**Showed.** "Another program has run before this one", for a rank's only program in a process namespace, and after a tool whose forked worker had imported the library.

**Cause.** A program tested the launcher's numbers of processes with `kill`, in its own namespace. And a process counted as failed unless its exit handlers had run, which those of a forked worker never do.

**Fix.** The launcher notes which of the processes that it has seen are gone, and a program asks the kernel only if it shares the launcher's namespace. The running program is known by a lock on the rank's file, and not by its number. A process that has forked without an exec is no program unless it calls `lc_init`.

**What failed.** A tester (a model) of the fix had `prepare && train` refused under `--max-restarts`. The checkpoints' marks had a copy of that file's descriptor, and to close any copy ends a process's locks. They now have none.

**Tests.** `a_process_namespace_changes_nothing`, `a_tools_forked_worker` and `has_made_and_freed_a_world` in `mpi.NamelessStages`. All failed before.

**What is left.** A tool whose main process loads the library and leaves by `_exit` still counts as failed, and the error now says so. Only its parent knows better. To drop that guess would let the next program of a rank whose first was killed [sum with the others' first](nameless-stages-mix.md).

# `MPI_Init` failed if `main` had ended with `pthread_exit`

**Showed.** An independent tester of the bindings ran MPI on another thread. Plain Open MPI allowed that, and the shim said "cannot open /proc/PID/fd/26".

**Cause.** Ranks of a node open each other's files through `/proc/PID/fd`, which is empty once a process's first thread has ended.

**Fix.** They then look under its other threads.

**Test.** `ExportedFd.OpensThoughItsOwnersFirstThreadHasEnded`.

**Cost.** One more system call for each such file. `latecomer status` and libfabric still look only under the first thread.

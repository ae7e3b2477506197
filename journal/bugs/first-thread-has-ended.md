# `MPI_Init` failed if `main` had ended with `pthread_exit`

**Showed.** An independent tester of the bindings ran MPI on another thread. Plain Open MPI allowed that, and the shim said "cannot open /proc/PID/fd/26".

**Cause.** Ranks of a node open each other's files through `/proc/PID/fd`, which is empty once a process's first thread has ended.

**Fix.** They then look under its other threads. So do `latecomer status`, which missed such a job, and the loader of libfabric, which failed. A process finds its own
namespaces through `/proc/thread-self`. And a killed launcher's guardian no longer takes such a process for dead, and leaves it running.

**Test.** `ExportedFd.OpensThoughItsOwnersFirstThreadHasEnded`, `launch.*FirstThread*` and `net.PrivateCopy.OpensAfterTheFirstThreadHasEnded`.

**Cost.** One more system call for each such file.

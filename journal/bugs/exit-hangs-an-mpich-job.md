# One rank's `exit(1)` hung a job under MPICH's `mpiexec`

**Showed.** In a program that used both MPI and `lc_init`, the other ranks waited in MPI for ever. Our test found two more: `MPI_Finalize`
in an exit handler failed, and with `-pmi-port` even a healthy job hung.

**Cause.** At exit the library ended the PMI session, which the launcher took for `MPI_Finalize`. With `-pmi-port` it also made a second
connection, after which MPI got no answer on its own.

**Fix.** Where MPI has been started, it alone ends the session. The library shares MPI's connection to a port, as it did a descriptor.

**Test.** `launch.MpichWithLatecomer.*`.

**Cost.** None.

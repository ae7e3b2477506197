# An MPI that was loaded after `lc_init` stood still

**Showed.** A half-ported Python program that imported its MPI after `lc_init` deadlocked: a send needed the MPI of a rank that waited in Latecomer.

**Cause.** The library looked for an MPI once, in `lc_init`.

**Fix.** While it has found none, a waiting thread looks again whenever the process has loaded something.

**Test.** `mpi.half_ported_and_loaded_late`.

**Cost.** In a process without MPI, a look at the loader's counter wherever a probe would be made. That was not timed.

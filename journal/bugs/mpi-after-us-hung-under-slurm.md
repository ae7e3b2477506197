# `MPI_Init` after `lc_init` hung under `srun --mpi=pmi2`

**Showed.** MPICH's `MPI_Init` never returned if `lc_init` had come first.

**Cause.** A process has one PMI session, and both libraries begin it. Slurm never answers a second beginning.

**Fix.** Under Slurm, when we begin the session we put a socket of our own in the place of `PMI_FD`. A thread answers any further beginning, and passes all
else on. A beginning of PMI-2 is refused, since the session speaks version 1 by then.

**Test.** `launch.UnderSlurm.RanksShareOneSessionWithMpiWhicheverBeginsFirst`.

**Cost.** One idle thread in each such rank. `dlclose` no longer unloads the library, since the thread must last.

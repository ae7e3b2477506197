# A half-ported program can deadlock under `MPI_THREAD_SERIALIZED`

**Showed.** A rank waits in Latecomer with a receive posted, and the sender never comes, because its send needs that rank's MPI to move.

**Cause.** At that level another thread may be inside MPI, and only the program knows. So the library does not probe.

**Fix.** Open. A probe could corrupt MPI's state, which is worse. The program can set `lc_config.idle`, or ask for another level.

**Test.** `mpi.OpenBugs`, which is expected to fail.

**Cost.** None.

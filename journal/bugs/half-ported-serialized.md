# A half-ported program can deadlock under `MPI_THREAD_SERIALIZED`

**Showed.** A rank waits in Latecomer with a receive posted, and the sender never comes, because its send needs that rank's MPI to move.

**Cause.** At that level another thread may be inside MPI, and only the program knows. So the library does not probe.

**Fix.** Open. The program can set `lc_config.idle`, or ask for another level.

**Test.** `mpi.OpenBugs`, which is expected to fail.

**Cost.** None.

**What failed.** Probing all the same. With one thread probing while another exchanged messages, MPICH 4.0 aborted in 3 runs of 3. Open MPI 4.1 over
shared memory bore it, but does not promise to. Looking first whether the other threads sleep is no cure, since one can wake and enter MPI at any moment,
and MPI's own threads cannot be told from the program's. A deadlock is the lesser harm.

Asking MPI for `MPI_THREAD_MULTIPLE` in the program's place, by a wrapper of `MPI_Init_thread`, ended the deadlock. But a correct program then failed in `MPI_Win_create`, under Open MPI 4.1 over TCP,
whose one-sided component does not serve that level. The shim has no such deadlock, since its calls are MPI's and the program takes turns for them.

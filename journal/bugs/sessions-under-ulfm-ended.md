# A program of sessions could not outlive a rank by ULFM

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** After a kill and a shrink, a survivor that waited over 40 ms in a sum was ended.

**Cause.** Only `MPI_Init` asked whether ULFM is on. So a session started a lookout, whose alarm was not left to MPI.

**Fix.** `MPI_Session_init` asks too, and starts no lookout under ULFM. Both read Open MPI's own flag, since the attribute needs a world.

**Test.** `test_under_ulfm_a_program_of_sessions_outlives_a_rank` in `mpi.RareLosses`.

**Cost.** Such a program hears of no frozen node, as without the shim.

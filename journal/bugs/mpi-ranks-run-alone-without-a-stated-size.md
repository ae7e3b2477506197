# Under the shim, ranks ran alone if an unfit launcher stated no size

**Found by** the author (a model) of [the check for a job of one](shim-that-does-not-fit.md). Reproducing it showed more.

**Showed.** Under `prterun -n 2`, rank 0 of an MPICH program got 1 for 1 + 1 before rank 1 ended the job. With Open MPI 4, both ranks did, and nothing ended the job. So it was under Hydra's `-pmi-port`.

**Cause.** Nothing in rank 0's environment says that there are others. And the check read the environment after `MPI_Init`, where a lone Open MPI 4 has put PMIx's variables for a job of its own. Those passed for a nearer launcher's.

**Fix.** The variables are read before MPI starts (`MpisLauncher`). If MPI then makes a job of one, and the nearest launcher states no size, PMIx is asked for it. The job also ends if that fails, or if MPI has plainly not heard that launcher.

**Test.** `test_nor_under_one_that_states_no_size_or_behind_a_script` in `mpi.AnotherMpi`.

**Cost.** A single rank of Open MPI 4 is refused under those two launchers. Its own `mpirun`, or none, starts it.

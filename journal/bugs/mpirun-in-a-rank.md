# An `mpirun` inside a rank crashed, or shared no memory

**Found by** an independent tester (a model) of start-up.

**Showed.** Open MPI 4's `mpirun` crashed. The ranks of Open MPI 5's could not make their files for shared memory.

**Cause.** We gave Open MPI 4's client for Flux the highest priority, so `mpirun` chose it too, and it has no server. The folders that we name were made only at a rank's first request of PMI.

**Fix.** That client has a low priority, and a file of parameters rules out the others. `mpirun` overrules such a file, and the file has it tell its own ranks to leave Flux out. The folders are made before the ranks.

**What failed.** To name Flux in the file stopped Open MPI 5's `mpirun`, which has no such component.

**Test.** `launch.MpirunInARank`.

**Cost.** If both the launcher and its guardian get SIGKILL, an empty folder stays in `/dev/shm`. A rank's script that sets `OMPI_MCA_pmix` overrules the file, and must raise the priority itself.

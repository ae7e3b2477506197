# A rank without the shim received the shim's greeting as data

**Found by** the author (a model) of [the roll call](shim-that-does-not-fit.md).

**Showed.** If that rank's first collective was `MPI_Alltoallw`, it returned `MPI_SUCCESS` and the greeting's bytes. The job ended only later.

**Cause.** The greetings went over the program's own communicator.

**Fix.** The ranks first make a communicator by `MPI_Comm_create_group`, and greet each other on that. In MPICH this call matches only itself, with the same tag. Open MPI sends it as the program's own messages,
so the shim calls `ompi_comm_create_group`, which Open MPI 4 and 5 export, with a negative tag. No call of a program's matches that.

**Left.** MPI has no such call for an intercommunicator. So a spawned or connected rank without the shim can still get the greeting, if its first collective on that communicator is `MPI_Alltoallw`.
Whatever is sent first there matches some call. Only a barrier carries no data, and that would let the commonest first call return too early.

**Test.** `alltoallw` in `mpi.RankWithoutTheShim`.

**Cost.** One communicator is made and freed in `MPI_Init`, and in `MPI_Comm_create_from_group`.

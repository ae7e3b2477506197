# A rank without the shim received the shim's greeting as data

**Found by** the author (a model) of [the roll call](shim-that-does-not-fit.md).

**Showed.** If that rank's first collective was `MPI_Alltoallw`, it returned `MPI_SUCCESS` and the greeting's bytes. The job ended only later.

**Cause.** The greetings went over the program's own communicator.

**Fix.** Under Open MPI the greetings go by `ompi_coll_base_sendrecv_actual`, which versions 4 and 5 export, with a negative tag. No call of a program's matches that, on any communicator.
In MPICH, `MPI_Comm_create_group` matches only itself, with the same tag, so the ranks greet each other on a communicator that it makes. An intercommunicator is first merged, which matches only constructors.

At first the fix left intercommunicators out, and a spawned rank without the shim still got 1.1e219 for a 1.

**Test.** `alltoallw` in `mpi.RankWithoutTheShim`, for ranks of the world and for spawned ones.

**Cost.** Under MPICH, one or two communicators are made and freed wherever processes first meet. It was not timed.

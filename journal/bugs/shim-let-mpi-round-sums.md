# The shim let MPI round some sums

**Showed.** The sum of 1e100, 1 and -1e100 was not 1 if it was persistent, under sessions, nonblocking on a ninth communicator or after `MPI_Comm_idup`, or on the 130th.
A barrier could change the bits. Intercommunicators, spawned ranks and unequal reduce-scatters of 2 GiB took the same path.

**Cause.** The shim passed a call on whenever the library had no communicator for it, and did not see persistent calls or sessions at all.

**Fix.** Persistent sums get a library communicator each. Otherwise MPI reduces exact partial sums. [The design](../carried-sums.md) has the options that lost.
A sum on a communicator that could not be set up was an error, and is carried too, so `Shortage.ASumFailsOnEveryRankAndIsExactOnceItIsOver` was replaced.

**Test.** `mpi.*_sums*`, `mpi_slots.*`, `mpi.fortran_*`, `Shortage.ASumIsExactDuringItAndOnceItIsOver`.

**Cost.** On four ranks such a sum takes about twice MPI's time for one double, and 3 to 10 times for 4 MiB. Spawned and connected ranks need the shim, and the buffers must be on the host.

# Sessions and spawned ranks never heard of a frozen node

**Found by** a reader (a model) of the guarantees.

**Showed.** In a program that uses only sessions, a receive from a frozen node waited for ever. So did parents whose spawned ranks were all frozen.

**Cause.** The shim started the library only in `MPI_Init`, over the ranks of that world.

**Fix.** It starts the library again, only to listen (`src/mpi/lookouts.hpp`): over parents and their spawned ranks, and over a session's first communicator of all ranks. A loss there sounds the same alarm.
A rank that disconnects or finalizes [leaves it](clean-departure-taken-for-a-loss.md), which is no loss.

**Left.** Jobs that meet by `MPI_Comm_connect` get no lookout, since a server may mean to outlive its clients, and the alarm would limit all its later calls.

**Test.** `mpi.RareLosses`.

**Cost.** The threads, sockets and memory of one more `lc_init`. Fourteen spawns took 7.6 s with it and 8.3 s without, in one run each on a busy machine.

**Tried.** With a lookout for `MPI_Comm_connect` too, a client of one rank that was stopped for 3 s ended its server, which was not waiting for it. Without one, both finish. So this was not kept.

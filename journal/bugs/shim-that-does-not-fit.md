# A shim of another MPI, or one that a rank lacked, gave wrong sums

**Found by** an independent tester (a model) of installations.

**Showed.** Under the shim for Open MPI 4, each rank of a program for Open MPI 5 ran alone, with its own input for every sum and exit code 0. And a rank without the shim got 1 for 1 + 1.

**Cause.** If the executable does not name MPI itself, the library that the shim brings is loaded first and serves the program. It cannot talk to the other's launcher, and makes a job of one.
In the second case, the rank's first allreduce met the one in which the shim agrees on its settings. Spawned ranks, connected ones and those of sessions could likewise meet the slots of a carried sum.

**Fix.** `MPI_Init` and `MPI_Session_init` end a job of one rank if a launcher's variables say more, unless that launcher has only started the nearer one. They also end a process that has loaded its own MPI, but is served by the shim's.

Wherever processes first meet, they hold a roll call (`src/mpi/roll_call.hpp`) by `MPI_Alltoallw`, which matches no other kind of call. It is limited by `LATECOMER_STARTUP_TIMEOUT`. Between jobs and in sessions it also compares the choice of sums.

| Option that lost | Why, by reading |
|---|---|
| `MPI_Comm_idup` | It is made of nonblocking allreduces, which match the program's. |
| A message with a rare tag | `MPI_ANY_TAG` takes it, and a master's first call is often that. |
| `MPI_Comm_create_group` with a rare tag | Open MPI sends those as ordinary messages. In a session it needs PMIx's groups. |

**Left.** [The greeting](greeting-reaches-a-rank-without-the-shim.md) and [launchers that state no size](mpi-ranks-run-alone-without-a-stated-size.md) have their own pages.
`LATECOMER_MPI_PLUG_INS=0` is still the user's word that there is no plug-in, and matters only where symbols cannot be changed.

**Test.** `mpi.AnotherMpi` and `mpi.RankWithoutTheShim`.

**Cost.** A thread and log2(n) short exchanges at each such meeting. Tasks of a larger step that each run alone under the shim need a launcher of their own, as programs that call `lc_init` do.

# Parents heard of no frozen node once one spawned rank had entered `MPI_Finalize`

**Found by** the author (a model) of [the lookouts](frozen-node-outside-the-world.md).

**Showed.** One worker had finished when the workers' node froze. The parents waited for the other for ever.

**Cause.** The first rank to enter `MPI_Finalize` ended the lookout for all.

**Fix.** It ends only when all ranks of that job have entered `MPI_Finalize`. The other job's ranks are still watched by their own world.

**Test.** `test_also_if_one_of_those_has_entered_mpi_finalize` in `mpi.RareLosses`.

**Cost.** None known.

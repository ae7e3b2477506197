# A carried persistent sum waited behind a long nonblocking one

**Showed.** On an intercommunicator, rank 0 began a sum of 200,000 doubles, then started a persistent sum and waited for that. The others did the two in the opposite
order, as MPI allows. It hung under the shim on Open MPI 4 and 5 and MPICH 4 and 5, and ended on each without it. No release had carried sums.

**Cause.** The backlog starts a communicator's sums in order. It applied that to a persistent request of MPI's too, which has no place in the order.

**Fix.** Such a request starts at once.

**Options that lost.** A communicator for each carried persistent sum, as long ones have, would use up MPI's supply sooner. It was not built.

**Test.** `Persistent.ASumPassesALongNonblockingOneThatOthersHaveNotBegun`.

**Cost.** None.

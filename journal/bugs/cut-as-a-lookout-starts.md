# A cut as a lookout started paired the shim's gather with the program's

**Found by** an independent tester (a model) of the MPI shim. It came with [the lookouts](frozen-node-outside-the-world.md).

**Showed.** In a program of sessions, a node was cut off from the library's ports as `lc_init` committed. Its first `MPI_Allgather` returned the shim's records with `MPI_SUCCESS`. With a sum as first call, all ranks hung.

**Cause.** `lc_init` failed in doubt on that node, and succeeded on the others. Only they went on to make the lookout's second communicator, by a gather on the program's communicator.

**Fix.** The library copies that communicator by itself, so no call of MPI's follows `lc_init`. If a loss fails the copy, that sounds the alarm.

**Test.** `test_if_it_starts_on_only_some_ranks_of_a_session_their_calls_still_match` in `mpi.RareLosses`. The tester's case then passed in 83 jobs of 83.

**Cost.** None known.

**Left.** If a frozen node fails that `lc_init` on all others, they go on unwatched and wait for it (`test_a_node_that_freezes_as_a_sessions_watch_starts_is_noticed`, marked).
A trial sounded the alarm whenever `lc_init` failed. All 14 jobs with such a freeze then ended. But so did a healthy one behind a firewall that closed the library's TCP ports, which finishes today. Both failures have one status.

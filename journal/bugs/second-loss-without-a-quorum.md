# Without a quorum, a second loss left calls on a node's own window waiting

**Found by** the author (a model) of [the fix for second losses](second-loss-under-the-shim.md).

**Showed.** Under the shim with an error handler, two of three nodes froze. Then a rank of the third did, and its neighbour waited in `MPI_Win_fence` for ever. An independent tester (a model) of the shim saw the same in a communicator's first sum.

**Cause.** The shim hears of further losses by shrinking the world, and the library lets nobody shrink without a quorum. A time limit on such calls had [ended jobs that were writing a checkpoint](checkpoint-of-survivors-ended.md).

**Fix.** Ranks of one node always have a quorum. So `MPI_Init` makes a communicator of each node, and the shim listens to that once the world can be shrunk no further. All other nodes count as lost by then.

**Test.** `test_without_a_quorum_a_second_loss_ends_a_call_on_one_nodes_window`, under all four MPIs.

**Cost.** One more idle communicator, if a job has several nodes and this one has several ranks. It was not timed.

# Ranks of sessions and spawns never noticed a second loss

**Found by** an independent tester (a model) of the MPI shim's fixes.

**Showed.** After one node of five had frozen, two survivors wrote a checkpoint, and one of them froze too. The other waited for ever. On the world, the job ended after 1.4 s.

**Cause.** A [lookout](frozen-node-outside-the-world.md) ended at its first loss.

**Fix.** Its threads shrink its communicator, and watch the result. That needs a quorum. A first version passed on the library's text, which counts only the ranks that are left, and a tester saw it name a healthy one.

**Test.** `test_so_it_does_after_a_second_loss` in `mpi.RareLosses`.

**Cost.** One shrink and one copy of a communicator after each loss, in the background.

**Left.** The world and a lookout both report a parent's loss, so a probe can raise it twice (`test_a_parents_probe_raises_a_loss_once`, marked). That was so before, and no fix was tried.
Without a quorum a lookout still ends, since it has no communicator of its own node (`test_a_session_without_a_quorum_notices_a_second_loss_on_its_node`, marked).

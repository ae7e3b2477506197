# A brief cut made the clean end of a session's or a spawn's ranks a loss

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Ranks finalized during a cut of 0.25 s, or behind a queue of 0.4 s. The one that was still at work ended the job.

**Cause.** They left [their lookout](frozen-node-outside-the-world.md) by aborting it, and were gone before it had heard. Alone it had no quorum, and a failure without a verdict counts as a loss.

**Fix.** A rank that leaves aborts only a second communicator. That wakes a thread on every rank, and all free the first one together (`src/mpi/lookout.hpp`).
In a session they first split off those who stay, who had gone unwatched from then on.

**Test.** `test_ranks_that_leave_during_a_brief_cut_are_not_lost` and `test_ranks_of_a_session_watch_each_other_after_others_have_left` in `mpi.RareLosses`.

**Cost.** A sleeping thread and an idle communicator for each lookout. A rank that leaves waits for one that is stopped and waited for.

**Later.** A tester of this fix froze a node during that split, and the lookout ended in silence. It now reports a known loss before each free (`test_or_while_one_leaves`).
It still ends at its first loss. Shrinking it has not been tried.

# The launcher killed an MPI job's survivors, though they used the library

**Found by** an independent tester (a model) of the operator's tools. It came with [an earlier fix](launchers-by-hand-never-return.md).

**Showed.** 35 s after a machine had lost power, survivors that had shrunk, or were writing a checkpoint under the shim, got TERM.

**Cause.** The launcher knew only of worlds that had met through it. The shim's do not, nor those of a caller's allgather.

**Fix.** Every `lc_init` that has met the others says so in the rank's file of stages.

**Test.** `but_not_if_its_ranks_have_met_by_an_allgather_of_their_own` in `launch.LongOutages`.

**Cost.** None known.

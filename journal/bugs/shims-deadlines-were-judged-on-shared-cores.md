# CI judged the shim's deadlines on shared cores

**Showed.** `mpi.CurrentMpichErrors` failed once in CI, and its output was lost. Five runs under load had passed since.

**A wrong guess.** That it was [the abort in `MPI_Finalize`](unread-letters-abort-mpi-finalize.md). Nearly all of its jobs have `MPI_ERRORS_RETURN` on the world, which hides that one.

**Likely cause.** It checks the 2 s some fifty times, and ran in CI's pool. Since a stall of 1.3 s is [borne](../machines-that-stall.md), little of that time is left.
It also asked for two cores, where up to five of its ranks spin. These times are rough, on four cores of a shared machine:

| Case | On those cores alone | Three copies and two busy loops |
|---|---|---|
| One-sided calls without a quorum | 1.77 to 1.78 s in 15 runs | 2.13 s in one run of six |
| A node that is cut off | 1.36 to 1.73 s in 15 runs | 2.14 and 2.17 s in two of six |
| A loss after a mismatch | 1.50 s | 2.77 s in one of six |
| All others | 1.40 to 1.55 s | in time |

We repeated the third case 88 times, with four copies. Five of its 176 errors were late. In the four that we looked at, the other survivor had had the same text 0.4 to 0.75 s earlier.
The shim looks at its alarm after every poll, so we take that for a wait for a core. We did not trace it.

**Change.** In CI, `mpi.*Errors` and `mpi.*_lost_rank*` get four cores of their own, by the label `own-cores`. No limit, timing or assertion has changed, and nor has the product.
A lane would give eight, but we estimate that it adds two minutes to CI, against 40 s.

**A race in one of those tests.** On its own cores, `mpi.OpenMpiErrors` then failed once with "returned 3 ... invalid window". Open MPI's launcher wakes a stopped rank before it ends it.
The first victim of `tests/mpi/blocked.c` then paused, since it has no window, but the second called a fence on none. Now every victim pauses there, and the scatter's stopped root no longer joins in either. The survivors' calls and all assertions are the same.

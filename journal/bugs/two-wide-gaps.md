# A shrink that left two wide gaps blamed a healthy node

**Showed.** A marked test, left by [an earlier fix](path-setup-delayed-errors.md). With `LATECOMER_PATH_SETUP`, 64 nodes lost 12 and 13 in a row, and the node between those gaps was blamed after the shrink.

**Cause.** The path across a gap is new, so a relay must vouch for it over paths that are open. No one survivor had been linked to both ends.

**Fix.** An indirect probe carries its whole route. Across a gap, every other probe takes a shortest chain of survivors that were linked in the whole job. One relay is the shortest case of that, so the old rule is gone.

**Tests.** `recovery.Overlay.AWideGapIsProbedOverAChainOfSuchPaths`, and `faults.a_shrink_that_leaves_two_wide_gaps_blames_nobody`. That failed before, and has now passed 10 runs of 11.
The other run blamed 19 ranks, which we took for healthy. That fits [the harness's fault of the narrow gaps](two-narrow-gaps.md): 19 of the 25 victims killed late. With that mended, 38 runs of 38 passed on four busy cores.
On three cores beside compilers, 2 of 60 had no verdict on the first loss, and none blamed a healthy rank.

**Cost.** A probe is up to 15 bytes longer. Through two relays it takes three round trips and not two, so we estimate that such a gap bears 80 ms one way.

**What cannot be fixed.** If the survivors' old links fall into separate parts, no packet passes between those until a path opens. That is the silence of a cut.

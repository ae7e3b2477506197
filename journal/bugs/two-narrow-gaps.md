# A shrink with two narrow gaps blamed a healthy rank (open)

**Found by** CI: `faults.a_shrink_that_leaves_two_narrow_gaps_blames_nobody` failed once there, and in 1 run of 50 by itself.

**Not reproduced.** On four cores it passed 80 runs of 80, and 60 of 60 with the library of 0bf2be43. In 40 of those, a build logged every long silence: none in the shrunken job came near its limit. So the cause is probably a rare event, and no thin margin.

Beside eight compilers on the same cores, 10 runs of 12 failed in another way: the first loss had no verdict. One process of ordinary priority carries all the test's packets, and was probably starved.

**Untested guess.** A watchdog that waits for its mutex speaks only to the peers of its last round. Between a verdict and the shrink it has none, so a holder without a core would silence it.

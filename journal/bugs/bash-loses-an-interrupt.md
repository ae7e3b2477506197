# A test's script lost its INT

**Found by** CI: `launch.ExitCodes` failed once, since the rank never ran its trap and was killed after the grace.

**Cause,** inferred. Without our launcher, Bash lost 4 of 3,527 such signals in a loop of short children, and none of 4,304 in a loop without children. Under the launcher, 1,433 more runs did not show it.

**Fix.** The test's loop starts no child. Its signals and assertions are as before.

**Cost.** The script spins until its signal comes.

# A spare wiped a living rank's files

**Found by** two independent testers (models), of the tools and of recovery.

**Showed.** A host was frozen for 5 s, and kept its place. A spare had meanwhile run its ranks' script with `LATECOMER_RESTART_COUNT=0`, which emptied their files. The exit code was 0.

**Cause.** Node 0 numbered a replacement during the hold, so that its program would be ready at the end. The count was that of one launcher.

**Fix.** To number a replacement is now to grant it the place. That waits for the hold, and node 0 turns every earlier launcher away from then on. Without the second half, a machine
that thawed while the spare's script was starting would still have won. A replacement looks in while its ranks start, so a second one is not numbered too.
The count goes on from the place's earlier starts under `--hosts`, and begins at 1 by hand, where nobody knows them.

**Tests.** `launch.SparesAndFiles`, `launch.FrozenLauncher.*` and `launch.Restarts.OfTwoReplacementsOnlyOneRunsItsScript`.

**Cost.** A loss of power took 3.27 and 3.28 s, against 3.24 and 3.31 s: the hold of a silent machine ends with the vacancy, which was waited for before. After a full hold, the program has a quarter of the rejoin's limit to start.

**What is left.** Only node 0 remembers a grant. If that is replaced too before the next world, an old machine that returns just then wins. `--spares` has ended it by then, unless it is cut off from the command.

# A batch system's signals were lost, fatal or repeated

**Found by** an independent tester (a model) of the tools.

**Showed.** TERM or USR1 to every process killed ssh, and so the ranks, without grace. USR1 to a step's task reached nobody. One `scancel` gave each rank up to three signals.

**Cause.** The remote shell had the default actions, the daemon dropped USR1 and USR2, and every process on the way passed on every copy.

**Fix.** The remote shell ignores and blocks these signals. `srun` waits for them regardless, and kills its step at a TERM, so it is made an orphan, which Slurm's walk of our descendants misses.
The launcher merges copies by their routes (`tools/launch/signal_merger.hpp`). The kernel does not say whether the ranks have had a signal too, so two idle shells report theirs (`canaries.hpp`).
The guardian could not serve: `pkill -f` and `pidof` find it with the launcher, and the signal would have been lost.

**Tests.** `launch.WarningsOnOneMachine`, `launch.WarningsBySsh` and `launch.WarningsOfSlurm`. Slurm's cgroup tracker was not run.

**Cost.** A signal to the launcher alone arrives 0.2 s later, and each launcher has two more processes.

**What is left.** A TERM that does reach `srun` has [its own page](term-to-srun-gives-no-grace.md). A sender that takes over 0.2 s between a launcher and its ranks can cause a second copy.

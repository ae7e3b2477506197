# Two machines had one `LATECOMER_RESTART_COUNT`

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** A replaced machine came back and restarted its rank with its replacement's count, so it emptied the log that was named by that. And a spare had the count 0, though its place's ranks had run.

**Cause.** A replacement began at 1, and a spare after the last start of which the command had heard. A machine that is cut off restarts its ranks unheard.

**Fix.** Each holder of a place has a range of its own, of `--max-restarts` + 1 counts. The number of its grant says which, or for node 0 the job's generation.
A spare has 0 only if the founder is known not to have started ranks.

**Tests.** `launch.FrozenLauncher.IsTurnedAwayOnceTheSparesScriptHasBegunAsARestart`, which expected the count 1, and `no_first_start` in `launch.SparesAndTheCommandsLink`.

**Cost.** Counts have gaps. A spare whose founder lost power just before its ranks started is taken for a restart.

**What is left.** Two replacements of node 0 by hand share a range if the first was in no world.

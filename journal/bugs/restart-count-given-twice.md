# Two machines had one `LATECOMER_RESTART_COUNT`

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** A replaced machine came back and restarted its rank with its replacement's count, so it emptied the log that was named by that. And a spare had the count 0, though its place's ranks had run.

**Cause.** A replacement began at 1, and a spare after the last start of which the command had heard. A machine that is cut off restarts its ranks unheard.

**Fix.** Each holder of a place has a range of its own, of `--max-restarts` + 1 counts. The number of its grant says which.
A spare has 0 only if the founder is known not to have started ranks.

**Tests.** `launch.FrozenLauncher.IsTurnedAwayOnceTheSparesScriptHasBegunAsARestart`, which expected the count 1, and `no_first_start` in `launch.SparesAndTheCommandsLink`.

**Cost.** Counts have gaps. A spare whose founder lost power just before its ranks started is taken for a restart.

## Node 0

**Found by** the author (a model) of that fix for replacements by hand, and by a second such tester under `--spares`, where one spare emptied the other's log.

**Cause.** Node 0's range went by the job's generation, which a replacement that was in no world does not raise.

**Fix.** A new node 0 grants itself the place, and starts its ranks once all other launchers know of that. Such a grant turns nobody away: the place still goes with the address.

**Test.** `launch.Restarts.TwoReplacementsOfNode0HaveCountsOfTheirOwn*`.

**Cost.** One more exchange with the other launchers before a new node 0 starts its ranks. `launch.SparesInTime` keeps its limit.

## A spare that was sent before the command had heard of any ranks

The same tester cut the command off from all founders as they met. Such a spare had the count 0, and emptied its predecessor's log. The command took it for a first start, though node 0 knew better.
It now has 0 only if it founds the job itself, or the founder's launcher is known to have ended without ranks. The test is `nor_if_it_was_sent_before` in `launch.SparesAndTheCommandsLink`.
A tester of that fix stopped a founder's launcher between its first fork and its report, so a stopped one now counts as unheard (`launch.MissedNode`).
It costs the count 0 for a spare whose slow founder got the place after all, and then lacked the program.

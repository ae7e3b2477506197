# Five faults of `--hosts`

| Showed | Cause | Fix |
|---|---|---|
| A rank's own `exit 200` outranked an earlier `exit 7` on another host. | The head guessed a death from the launcher's exit code. | Launchers report the kind of each failure, in the order that one machine uses. |
| With node 0 and another lost, and one spare, the command stayed for 120 s after the others had given up. | A new node 0 has its place at once, and counted as a host at work while it waited for launchers that never came. | A replacement counts only once it has been in a world. Until then it is recalled with the rest, and the exit code is that of a lost host. |
| A USR1 that came before a host's ranks was dropped. | A launcher without ranks would have died of it. | The head keeps it until they have started. A rank without a handler yet dies of it, as on one machine. |
| TERM to a daemon ended a host's ranks without a word. | Only the launcher heard of it. | The daemon tells the head. |
| A host file with a byte order mark was refused. | The mark became part of the first name. | It is skipped, and UTF-16 is named as the fault. |

**Tests.** One for each, in `launch.HostsOnOneMachine` and `launch.SparesTakePlaces`.

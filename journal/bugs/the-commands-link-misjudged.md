# The `--hosts` command took trouble with its own link for a host's

**Found by** an independent tester (a model) of the operator's tools.

| Showed | Cause | Fix |
|---|---|---|
| After an outage at the start, spares founded a second job, or node 0 missed input with exit code 0 | Spares that found the rendezvous closed counted as witnesses against node 0 | A founder that is heard must bear them out. A stand-in gets input only once it has ranks, and the rendezvous follows the place |
| A reset of ssh gave a healthy node 0's place away | A host without a connection counted as failed | Only the time since it was heard counts |
| A reset dropped a replaced host's output, with exit code 0 | The same | A host that is heard when it is replaced is then waited for like any other |
| A reset during an outage ended the job | The command's TCP had backed off, and learnt of it too late | The daemon waits twice as long |
| A reset after a new installation ended the job | `/proc/self/exe` then ends in "(deleted)" | It is read once |
| Ranks ran on after a kill of the command's process group | The sentinels were in that group | They have their own sessions |
| A spare's rank died of an old USR1 | The daemon kept one that came while the spare waited | It drops those |

**Tests.** `launch.SparesAndTheCommandsLink`, `launch.ResetsOfSsh`, `launch.LateResetsOfSsh`, and a reset in `a_replaced_host_still_delivers`.

**Cost.** Ranks whose command is out of reach for good get TERM after 20 s, not 10. If all founders lose power before their ranks start, the command waits for them, since that looks like an outage.

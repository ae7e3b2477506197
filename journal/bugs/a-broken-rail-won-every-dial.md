# A rail that spoiled handshakes won every dial

**Showed.** Two nodes had two rails, and the first damaged every packet of over 80 bytes. After 1.7 s a node was evicted, with "it keeps turning this rank away", although the second rail was sound.
That was one job of about a hundred with random faults on their rails. With only short frames to send it happened in the first try, and also if such packets were lost.

**Cause.** A dial goes on all rails, and keeps the first that brings a challenge. That message is shorter than the hello which answers it. So a rail could win each time, and fail each time.

**Fix.** After a handshake that has not succeeded, the next dial passes over its rail, and over those that were passed over before. Any other dial goes on all rails again.
A dial that has left a rail out reports no failure: a firewall's refusal on the others would pass for the peer's exit. Nothing changes with one rail.

**Cost.** If the only working rail loses a handshake by chance, one dial is wasted, which takes about 0.1 s.

**Tests.** In `net.Tcp/OnTwoRails`: `TheQuickerMayDamageEveryHandshake` and `TheQuickerMayLoseEveryHello`. `AFirewallOnOneIsNoExitIfAHandshakeFailsOnTheOther` passed before too, and guards the fix.

## If the sound rail is slow

**Showed.** A review doubted the fix. With 40 ms each way on the sound rail, the peer was given up after 1.5 s in three runs of three, whether hellos were damaged or lost.

**Causes.** Pongs come by the quickest rail, and set the pace of dials.

1. The dial that passed a rail over was followed within 50 ms by one on all rails. The broken rail won that, and ended the slow dial.
2. A handshake on the slow rail got only the time that the quick one needs. It was abandoned after the peer had taken the connection, and the two ends then did that to each other in turn.

| Tried | Outcome |
|---|---|
| Pass the rail over for some time | Not built. A dead second rail would keep a recovered first one out for that long, while the deadline runs. |
| A dial stays when a rail that it passed over wins, and its challenge then ends that handshake | With damaged hellos a frame came in 0.47 s. With lost ones it took 1.6 s, 10.8 s, or the peer was given up. That showed the second cause. |
| That, and a Welcome gets as long as its challenge took | 0.47 s in both cases. It needs two more times for each dial. |
| That, and a handshake's time follows its own round trip, as TCP measured it, up to 0.1 s | 0.32 s and 0.47 s. **Chosen.** |

**Cost.** A handshake that is stuck on a slow rail is replaced up to 0.4 s later. Nothing changes with one rail.

**Left open.** With round trips of 12 to 152 ms, all 144 runs passed: three kinds of fault, with one end or both dialing. At 200 ms 4 of 24 failed, since crossed hellos need a fourth round trip. From 360 ms all that ended failed.
The next section mends that.

**Tests.** `ASlowOneServesIfTheOther*`. Of those, `CarriesOnlyDatagrams` passed before too, as did the two `ADeadOneDoesNot*`. They guard the fix.

## If it is far slower

**Cause.** Both fixes had left the root alone. [The test for a cut of TCP](../telling-faults-from-congestion.md) compares each SYN with a ping like it, but the pong came by the quickest rail.
So SYNs went every 20 ms, each was dropped after 0.1 to 0.2 s, and a few quick pongs outvoted a rail that had had no time to answer.

**Fix.** During an outage each rail is timed ten times a second, with one of the datagrams that try a shunned rail. The test goes at the pace of the slowest rail that has answered in the last second,
and counts anew when one turns out slower. That also replaces the cap of 0.1 s above.

| Tried | Outcome |
|---|---|
| A test for each rail | Not built. The quick rail's test would still dial so often that the slow rail's SYNs were dropped. |
| Time the rails with every ping | With one lane it passed up to a round trip of 1.2 s. By arithmetic, five lanes would send 1,500 datagrams a second, and one that 256 have overtaken counts as a replay. |
| Ten times a second, for all lanes together | With both ends dialing every lane, 3 of 3 passed at 0.5 s, 1 at 0.8 s and none at 1 s. The pings alone were enough to overtake. |
| That, and a replay window of 1,024, kept as a ring so that nothing is shifted | 9 of 9 passed, at 0.8, 1 and 1.2 s. **Chosen.** |

Our first runs at 0.6 and 1 s passed in exactly the same time. The test's queue had been capped by its socket's buffer, which is now larger.

**Cost.** A cut of TCP on all rails is reported as late as on the slowest alone: after 1.5 s at a round trip of 0.3 s, 2.1 at 0.5, and 3.2 at 0.8. Nothing changes with one rail.

**Left open.** A rail that first answers after the verdict is due cannot be told from a dead one. At a round trip of 1.8 s the peer is given up. `net.OpenBugs` plays that.

**Tests.** `AFarSlowerOne*`.

## Waiting for a rail that has not answered, tried

A prototype gave up no peer within 2.2 s while some rail had yet to answer. At a round trip of 1.8 s, all three `ASlowOneServes*` then passed, in 6.5 to 8.4 s, where all had failed.
But a rail that is simply dead never answers. With TCP broken on the other, the loss was reported after 2.2 s and not 1.5, before any verdict. That is the likelier fault, so the prototype was not kept.

Timing the rails beforehand would spare that case, but not a cut of TCP on both. The slow rail's first SYN-ACK is due 0.2 + 1.8 s after the fault, and until then the dialer sees the same whether or not it will come.

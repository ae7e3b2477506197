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
`net.OpenBugs` plays that.

**Tests.** `ASlowOneServesIfTheOther*`. Of those, `CarriesOnlyDatagrams` passed before too, as did the two `ADeadOneDoesNot*`. They guard the fix.

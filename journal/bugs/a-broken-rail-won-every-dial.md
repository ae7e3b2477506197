# A rail that spoiled handshakes won every dial

**Showed.** Two nodes had two rails, and the first damaged every packet of over 80 bytes. After 1.7 s a node was evicted, with "it keeps turning this rank away", although the second rail was sound.
That was one job of about a hundred with random faults on their rails. With only short frames to send it happened in the first try, and also if such packets were lost.

**Cause.** A dial goes on all rails, and keeps the first that brings a challenge. That message is shorter than the hello which answers it. So a rail could win each time, and fail each time.

**Fix.** After a handshake that has not succeeded, the next dial passes over its rail, and over those that were passed over before. Any other dial goes on all rails again.
A dial that has left a rail out reports no failure: a firewall's refusal on the others would pass for the peer's exit. Nothing changes with one rail.

**Cost.** If the only working rail loses a handshake by chance, one dial is wasted, which takes about 0.1 s.

**Tests.** In `net.Tcp/OnTwoRails`: `TheQuickerMayDamageEveryHandshake` and `TheQuickerMayLoseEveryHello`. `AFirewallOnOneIsNoExitIfAHandshakeFailsOnTheOther` passed before too, and guards the fix.

# A sudden queue just after the start evicted a node

**Showed.** An independent tester of operations filled a queue of 0.85 to 1.1 s within 0.2 s of `lc_init` or a rejoin. With 4 nodes of 4 ranks, 17 jobs of 17 lost a healthy node.

**Cause.** Until a round trip is known, a silent peer gets only 0.75 s, in case the network is slow. The first heartbeat waited for the watchdog's next round, up to 0.1 s later.

**Fix.** A communicator that brings a new partner starts a round at once. The first round trip is measured again straight away, since it may include the time that the peer took to start.
No limit has changed, so a loss on a slow network is as timely as before.

**Test.** `recovery.Silence.AlsoJustAfterTheStart`, and `.ALossJustAfterTheStartOfASlowNetworkIsAgreedOnInTime` for the other side.

**Cost.** Four more datagrams, once for each pair of processes that exchange heartbeats.

**Limit.** A queue that is there before the first round trip has ended cannot be told from a slow network, and still gets 0.75 s.

# A dead link on a slow network

**Showed.** At 100 ms one way, an independent tester cut a link between idle nodes, and a node was evicted every time, though a third could vouch for it.

**Cause.** A slow network cuts patience to 650 ms, to leave time for the verdict. Probes through other nodes began only after 250 to 300 ms of silence, and
their answer takes four delays.

**Fix.** They begin as much sooner as the round trip demands, down to the moment when a heartbeat is overdue (`Supervisor::probe_through_relays`).

**Test.** `recovery.Silence.ADeadLinkIsVouchedForInTimeOnASlowNetwork`.

**Cost.** Where a round trip takes over 160 ms, the watchdog wakes twice as often, and a paused peer gets a few more probes.

## Still open: beyond 120 ms one way
There the answer is late all the same, since it takes longer than the patience that is left (`faults.an_idle_dead_link_at_a_round_trip_of_320_ms_evicts_nobody`, expected to fail).

We probed such a *far* peer through other nodes all the time, which held up to 400 ms one way. But that takes four datagrams in each round, for each partner in each communicator, and a standing queue makes
any peer look far. An independent tester narrowed a link to 1 Mbit/s under 300 communicators. The probes kept its queue full, and no sum completed until the link was widened.
Going by the quickest round trip mended that case. But on a network that is far for real (0.24 s), the probes of 40 communicators then had a node behind a narrow link evicted, which it is not without them.
Congestion on an ordinary network is the commoner case, so the fix was undone (`recovery.Silence.AStandingQueueBringsNoProbes`).

## A link that holds up only an acknowledgement
From 90 ms, a link that died within 2 s of its last data ended the job. The transport's late acknowledgement fell silent, and a channel without a direct connection was reported as stalled, with data or without.
The way round took longer than a stall may last. Now data that the peer's kernel has acknowledged makes none, unless a new connection shows that it is missing
(`faults.a_slow_dead_link_that_holds_up_only_an_acknowledgement_evicts_nobody`). Going by the peer's receipts instead failed in about one job of ten, as they come a round trip later.
An independent tester then had the peer throw such data away and reset the connection, just before the link died with no way round. The error took 20 s. So what a connection carried no longer counts once it has ended
(`Cut.AfterAResetIsAStallAlthoughThePeersKernelHadTheData`).
That was not enough if the reset was lost too. So a channel whose direct connection has ended is stalled as before, with data or without (`Cut.AfterAnEndedConnectionIsAStallEvenWithoutData`).
The same rule for relayed connections brought the first bug back in 18 jobs of 18.

The same tester found [two limits of a cut of TCP alone](cut-of-tcp-far-away.md).

# A dead link on a slow network

**Showed.** At 100 ms one way, an independent tester cut a link between idle nodes, and a node was evicted every time, though a third could vouch for it.

**Cause.** A slow network cuts patience to 650 ms, to leave time for the verdict. Probes through other nodes began only after 250 to 300 ms of silence, and
their answer takes four delays.

**Fix.** They begin as much sooner as the round trip demands, down to the moment when a heartbeat is overdue (`Supervisor::probe_through_relays`).

**Test.** `recovery.Silence.ADeadLinkIsVouchedForInTimeOnASlowNetwork`.

**Cost.** Where a round trip takes over 160 ms, the watchdog wakes twice as often, and a paused peer gets a few more probes.

## Beyond 120 ms one way
There the answer was late all the same, since it takes longer than the patience that is left. Such a *far* peer is now probed through other nodes all the time. Its answer counts as
the heartbeat would have that left it at the same moment, and not from the probe's sending, so a loss is noticed no later than before.

The tests are `faults.an_idle_dead_link_at_a_round_trip_of_320_ms_evicts_nobody` and `recovery.Silence.ADeadLinkToAFarPeerIsVouchedForAllTheTime`, which goes to 400 ms one way.
Where the usual round trip is over 225 ms, it costs a probe of four datagrams in each round, for each partner in each communicator.

## A link that holds up only an acknowledgement
From 90 ms, a link that died within 2 s of its last data ended the job. The transport's late acknowledgement fell silent, and a channel without a direct connection was reported as stalled, with data or without.
The way round took longer than a stall may last. Now data that the peer's kernel has acknowledged makes none, unless a new connection shows that it is missing
(`faults.a_slow_dead_link_that_holds_up_only_an_acknowledgement_evicts_nobody`). Going by the peer's receipts instead failed in about one job of ten, as they come a round trip later.
The cost: if such data is lost with its connection, and the link dies with no way round before the next resumes, the error takes 20 s.

The same tester found [two limits of a cut of TCP alone](cut-of-tcp-far-away.md).

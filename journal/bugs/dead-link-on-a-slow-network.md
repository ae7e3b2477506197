# A dead link on a slow network

**Showed.** At 100 ms one way, an independent tester cut a link between idle nodes, and a node was evicted every time, though a third could vouch for it.

**Cause.** A slow network cuts patience to 650 ms, to leave time for the verdict. Probes through other nodes began only after 250 to 300 ms of silence, and
their answer takes four delays.

**Fix.** They begin as much sooner as the round trip demands, down to the moment when a heartbeat is overdue (`Supervisor::probe_through_relays`).

**Test.** `recovery.Silence.ADeadLinkIsVouchedForInTimeOnASlowNetwork`.

**Cost.** Where a round trip takes over 160 ms, the watchdog wakes twice as often, and a paused peer gets a few more probes.

**Still open.** Beyond 120 ms one way, the answer is late all the same (`faults.an_idle_dead_link_at_a_round_trip_of_320_ms_evicts_nobody`). More patience would take
the time that a verdict needs there, so it was not tried. Probing all the time would reach about 150 ms.

From 90 ms, a link that dies within 2 s of its last data still ends the job, for another reason (`faults.a_slow_dead_link_that_holds_up_only_an_acknowledgement_evicts_nobody`).
By reading: the transport's late acknowledgement falls silent, the connection is replaced, and `TcpChannel::check` reports a stall for any channel
that is down, with data or without. The way round then takes longer than a stall may last. To try: report none for data that the peer's kernel had acknowledged.

The same tester found two limits of a cut of TCP alone. No fix has been tried for either.

- From 60 ms one way it can end without a verdict (`faults.a_cut_of_tcp_at_a_round_trip_of_180_ms_ends_in_a_verdict`). The deadline counts from the
  stall's start, and the transport's limit leaves no four round trips. A shorter limit would evict nodes for stalls that must be harmless.
- With a timeout of 0.5 s it is reported after 0.64 s (`faults.a_cut_of_tcp_is_reported_within_a_timeout_of_500_ms`), probably because the transport's stall timers do not scale.

# Errors were late on a slow network

**Showed.** With 0.5 s of delay each way, or beside a queue of 1.17 s, errors took over 2 s. At 110 ms one way, `fault_sim --queued 110 --cut` failed seeds 741213333 and 741216908.

**Cause.** Timers ran from a datagram's arrival. And a ballot was replaced after 0.35 s, which on a slow network was just before its proposal came.

**Fix.** [The deadline](busy-link-delays-the-error.md) counts from when the last heartbeat, or the alarm, was sent. `PathDelay` estimates that. A slow network also [shortens the silence](sudden-queue-evicts.md) to 0.65 s,
and a ballot may take 0.5 s.

**Test.** `faults.a_cut_on_a_slow_network_is_reported_in_time`, `faults.a_pause_beside_a_long_queue_is_reported_in_time` and `Deadline.ItCountsFromWhenTheLastHeartbeatWasSent`.

**Cost.** A node behind a long queue gives up on time, where it used to get the verdict late.

**Still open.** At 200 ms one way among 32 nodes, the verdict takes about all the time there is. Some survivors then give up in doubt while others succeed, and a resumed rank sides with the verdict (`recovery.SlowNetwork`).
Of that test's 1,000 seeds 8 showed this before and none does now, but `fault_sim --queued 200 --like 88000254` shows it as often as ever. Waiting for the verdict would make the error late.
At 20 ms with slow wake-ups, one run in 20,000 of `fault_sim --path-setup` also left a rank in doubt as the deadline came (seed 6100005368).

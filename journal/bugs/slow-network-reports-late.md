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

**What failed.** Of 200 runs like 88000254, the resumed rank succeeds beside others' doubt in 102.

- Waiting a round trip longer for a known proposal left 44, and made errors take up to 2.24 s. It was also undone [for queues](verdict-given-up-in-a-queue.md).
- Letting the resumed rank share any doubt that it hears of left 36, where it heard the verdict first. In the other 66 its error was both agreed and in doubt.

Once the survivors differ, no answer of the resumed rank matches them all. And they can differ whenever the deadline falls between the verdict's arrival at one and at another.

The job of seed 6100005368 fails in 5 interleavings of 30,000. Its roll call ends 150 ms before the deadline, and four hops follow, of up to 80 ms each with the wake-ups. Ending the roll call two measured
round trips before the deadline left the same 5, and raised the failures of `--queued 160` from 5 of 600 to 16. `recovery.SlowNetwork` plays one of the five.

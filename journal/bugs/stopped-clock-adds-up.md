# Brief pauses with a stopped clock added up to an eviction

**Showed.** A node was paused ten times for 0.33 s, and its monotonic clock stood still each time, as a virtual machine's can. It was evicted: "heard nothing for 38 ms".

**Cause.** A heartbeat's delay was reckoned from the sender's clock, so the time that this clock had lost looked like a queue that kept growing.

**Fix.** A reply echoes the time of the probe. No queue is longer than that round trip, which is measured on one clock, so the rest is written off.
A peer that seems to be behind a queue is probed anyway.

**Test.** `faults.brief_pauses_with_a_stopped_clock_evict_nobody`.

**Cost.** Heartbeats are 8 bytes longer.

# A verdict needed a large MTU

**Showed.** With jumbo frames and sums of 4 KiB, a link that fell to 1,500 bytes one way hung the job for good. Both ways, errors took 3.2 s.

**Cause.** The alarm and the verdict carry the latest small results, so they were dropped as the data was, while probes still passed. The roll call of a
large job, and a heartbeat that named 128 communicators, could be lost in the same way.

**Fix.** Nothing depends on a packet of over 576 bytes (`protocol/recovery/courier.hpp`). A long datagram still goes whole, and a short receipt follows it.
A peer that gets only the receipt sends it back, and both then send short parts as well. The last try of a verdict always has its parts, since a paused rank
sends nothing back. A heartbeat names 56 communicators at most. The express lane needed no change: the commit's reports also go by the reliable path.

**Test.** `faults.a_verdict_on_a_kill_reaches_a_node_that_gets_no_long_datagram`, `faults.a_verdict_on_a_pause_needs_no_long_datagram` and `recovery.Courier.*`.

**Cost.** A new kind of datagram. While long ones flow, a peer gets a receipt every 50 ms. On a narrow path the alarm takes a round trip and one repetition longer.
Always sending parts would have been simpler, but nine parts get through 20% loss only once in seven tries.

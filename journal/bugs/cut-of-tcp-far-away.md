# A cut of TCP took 20 s at a round trip of 120 ms

**Showed.** Datagrams passed, 60 ms each way, and TCP did not. The error came after 20 s, and blamed a healthy node.

**Cause.** Only pongs within 100 ms counted as evidence against the dials.

**Fix.** A pong counts if it takes at most 100 ms more than the quickest of the outage. A slow path gets fewer tries, so it needs 13 such pongs where
a quick one needs 6. The time that it took to notice the silence counts towards the limit.

**Test.** `faults.a_cut_of_tcp_far_away_is_reported_in_time` and `PathTest.FindsBlockedSynsFarAway`. In one job each, the last error came after 1.54 s at a
round trip of 120 ms, and 1.86 s at 240 ms.

**Cost.** None on a healthy path. The error is still late on longer paths. The silence must outlast a round trip, the first pong takes another, and the
evidence several more. Fewer pongs would let a lossy queue pass for a cut, and more SYNs at once would each hold a descriptor. Beyond 0.5 s a pong is taken to
show a queue, and the 20 s apply.

# A cut of TCP took 20 s at a round trip of 120 ms

**Showed.** Datagrams passed, 60 ms each way, and TCP did not. The error came after 20 s, and blamed a healthy node.

**Cause.** Only pongs within 100 ms counted as evidence against the dials.

**Fix.** A pong counts if it takes at most 100 ms more than the quickest of the outage. A slow path gets fewer tries, so it needs 13 such pongs where
a quick one needs 6. The time that it took to notice the silence counts towards the limit.

**Test.** `faults.a_cut_of_tcp_far_away_is_reported_in_time` and `PathTest.FindsBlockedSynsFarAway`. In one job each, the last error came after 1.54 s at a
round trip of 120 ms, and 1.86 s at 240 ms.

**Cost.** None on a healthy path. The error is still late on longer paths. The silence must outlast a round trip, the first pong takes another, and the
evidence several more. Fewer pongs would let a lossy queue pass for a cut, and more SYNs at once would each hold a descriptor.

## A round trip of over 0.5 s, and a short timeout
A first pong that took over 0.5 s was taken to show a queue, so the 20 s applied. But a steady queue treats a SYN and a ping alike too. Only a pong of over 2 s is now left out, as that of a paused peer.
At 0.6 s the error comes after 5.1 s (`PathTest.DoesNotTakeAVeryLongPathForAQueue`). One pong that is 0.1 s late begins the comparison again, since it may show a growing queue. With a pause of 0.3 s in the middle, the error took up to 7.1 s.
So no test of real processes holds it to 6 s: `faults.a_cut_of_tcp_at_a_round_trip_of_600_ms_is_reported_in_time` asks for the promised 2 s, and is expected to fail.

With a timeout of 0.5 s the error took 0.64 s, because the limit had a floor of 0.5 s and the wait before a relay was fixed. They now scale, and it takes 0.33 s
(`faults.a_cut_of_tcp_is_reported_within_a_timeout_of_500_ms`). The cost is that such a job outlasts a stall of TCP of 65% of its timeout, as others do, and no more.

## Still open: late, or without a verdict, on a slow or lossy network
The tests are `faults.a_cut_of_tcp_at_a_round_trip_of_400_ms_is_reported_in_time`, `faults.a_cut_of_tcp_at_a_round_trip_of_180_ms_ends_in_a_verdict` and `faults.a_stuck_proxy_on_a_*`.
Two prototypes gathered the evidence sooner. Each evicted healthy nodes that the present code keeps, which is the worse fault, and was dropped.

| Jobs that pass | Now | A SYN every 20 ms, with 25 open | Also four round trips off the limit, quicker pings during a handshake, and lost ones ignored |
|---|---|---|---|
| A cut at a round trip of 0.4 s is on time | no | 2 of 3 | 2 of 2 |
| A cut at 0.18 s ends in a verdict | no | | 3 of 3 |
| A stuck proxy among 30% loss is on time | no | | 3 of 3 |
| A stuck proxy at 0.2 s is on time | no | | 0 of 3: 2.45 s |
| TCP stops for 1.2 s at 0.4 s, and nobody is evicted | 3 of 3 | 2 of 3 | |
| TCP stops for 1 s at 0.18 s, and nobody is evicted | 3 of 3 | | 0 of 3 |
| A link loses 25% at 0.2 s, and nobody is evicted | 4 of 4 | | 2 of 4 |

A stall of TCP shows that it has ended only a round trip later, and a verdict takes four more. So a stall of 1.3 s and a verdict within 2 s exclude each other from a round trip of 0.14 s.
And a handshake that has lost a packet looks like a stuck proxy until TCP has sent it again.

`faults.a_cut_of_tcp_so_far_away_does_not_wait_for_the_limit_on_dials` keeps the error at 600 ms from going back to 20 s. It allows 12 s, and without the fix the error takes 22 s.

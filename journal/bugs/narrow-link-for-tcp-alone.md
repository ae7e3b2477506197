# A narrow link for TCP alone is taken for a cut

**Showed.** An independent tester of the fixes of detection narrowed the TCP into one of four nodes to 1 Mbit/s, behind a queue of 1 s. Under sums of 4 MB that node was evicted in 8 jobs of 14. If datagrams shared the link, it never was.

**Cause.** Pings were answered at once and dials were not, which is the evidence for a cut. But a SYN was dropped after 0.1 s, long before its answer could cross the queue.
A handshake needs three such crossings, and got 0.5 s. And up to 0.3 s of the old connection's silence were taken off the dials' time, even where the pings showed no slow path.

**Fix.** The first four SYNs of an outage stay open as well as the latest. As much of a SYN's round trip as the pings do not explain is *TCP's own queue*, and the handshake
and the outage get five times that in addition. Silence that the pings do not explain is no longer taken off.

**Test.** `faults.a_narrow_link_for_tcp_alone_evicts_nobody`. It passed in 20 jobs of 20.

**Cost.** An outage holds up to nine descriptors, where it held five. A cut of TCP that meets such a queue is reported that much later. A queue for TCP alone that
holds up every answer for over 1.15 s still looks like a cut, and counts as one: the error is due before the first answer could show otherwise.

**What failed.** With the SYNs kept and the handshake's time alone, 9 jobs of 12 still failed. Going by TCP's estimate of the round trip in place of the silence left 1 of 12.

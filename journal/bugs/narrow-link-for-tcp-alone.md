# A narrow link for TCP alone is taken for a cut

**Showed.** An independent tester of the fixes of detection narrowed the TCP into one of four nodes to 1 Mbit/s, behind a queue of 1 s. Under sums of 4 MB that node was evicted in 8 jobs of 14. If datagrams shared the link, it never was.

**Cause.** Pings were answered at once and dials were not, which is the evidence for a cut. But a SYN was dropped after 0.1 s, long before its answer could cross the queue.
A handshake needs three such crossings, and got 0.5 s. And up to 0.3 s of the old connection's silence were taken off the dials' time, even where the pings showed no slow path.

**Not fixed.** `faults.a_narrow_link_for_tcp_alone_evicts_nobody` is expected to fail.

**What failed.** We kept the first four SYNs of an outage open as well as the latest. As much of a SYN's round trip as the pings did not explain counted as TCP's own queue, and the handshake
and the outage got five times that in addition. Silence that the pings did not explain was no longer taken off. The test then passed in 20 jobs of 20. But an independent tester found two new bugs, so it was undone:

- A cut of TCP's data that met a passing queue of all traffic was reported after 2.1 to 3.8 s, and not after 1.7 s. Behind a steady 0.3 s for TCP alone it took up to 2.7 s, and not 1.6 s
  (`faults.a_cut_of_tcps_data_behind_a_queue_is_reported_in_time`). A better estimate would not help there: the queue is real, and any wait for it comes out of the 2 s.
- An outage held nine descriptors, and not five. With 16 nodes and a hard limit of 300 files, a stall of 0.9 s ended the job (`Cut.OfTcpTakesFewDescriptors`).

Without the outage's longer time, 9 jobs of 12 still failed.

# A brief cut evicted a node while a firewall blocked new connections

**Showed.** An independent tester of the fixes of detection dropped every SYN, and then cut a node off for 0.2 s under sums of 4 MB. It was evicted.

**Cause.** [An earlier fix](own-bytes-keep-a-queue-full.md) closed a silent connection with a large window, lest it keep a queue full. No other could then be made.

**Fix.** What fills the queue is the kernel's answer to each acknowledgement. So the connection is now *deafened*: `IP_MINTTL` has the kernel drop all that arrives for it, and it sends
only one packet at each timeout. A dial still gets the first chance, as it begins with a small window. Once a ping is answered that was sent after the first pong, the old connection hears again.

**Test.** `faults.a_brief_cut_evicts_nobody_while_new_connections_are_blocked`. `Cut.OfALargeWindowLeavesTheKernelNothingToSend` guards the earlier fix. `link_full_of_own_packets` passed in 25 jobs of 25, five at once on four cores.

**What failed.** An independent tester set `ip_default_ttl` to 255. Nothing was then dropped, and a link of 1 Mbit/s evicted a node in 8 jobs of 21. So our connections now send with 254 at most
(`Cut.OfALargeWindowLeavesNothingEvenAtTheLongestTimeToLive`). Where the kernel refuses the option, the connection is closed as before, unless pings are answered (`faults.a_queue_for_tcp_alone_evicts_nobody_where_no_connection_can_be_deafened`).

**Cost.** If a proxy or a filter gives packets a time to live of 255, nothing is deafened, and only the rate limit drains the queue.

# A stuck proxy hung the job

**Showed.** The connections went through transparent proxies, which were then stopped. No rank ever returned.

**Cause.** Bytes counted as delivered once some kernel had acknowledged them, and the proxy's kernel did.

**Fix.** If data has left the machine and its frames stay unacknowledged for 0.1 s, the peer is asked by datagram how many bytes it has read
(`net/receipt_watch`). It answers only while it runs and has nothing left to read. Two answers with the same count make the connection silent, and it is
replaced like any other. If new handshakes stick too while pings pass, TCP counts as cut.

A sibling: a connection with a rate limit never counted as silent behind a closed window, since it seemed to wait only for its limit.

**Test.** `faults.a_stuck_proxy_is_reported_in_time`, and `Cut.ForGoodBehindAClosedWindowAfterAQueueIsALoss`, which hung in 3 runs of 8 without the fix. With all proxies stopped the error came after
1.6 to 1.7 s. With one of four stopped, the job went on after 0.4 s.

**Cost.** Two small datagrams for each connection whose last frames wait 0.1 s for their acknowledgement, as during a long computation, and up to three more
wake-ups of its engine. A peer that is paused is asked twice a second.

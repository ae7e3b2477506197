# A narrow link for TCP alone is taken for a cut

**Showed.** An independent tester of the fixes of detection narrowed the TCP into one of four nodes to 1 Mbit/s, behind a queue of 1 s. Under sums of 4 MB that node was evicted in 8 jobs of 14. If datagrams shared the link, it never was.

**Cause.** Inferred from the error, and not traced: a silent connection's replacement cannot cross the queue that other senders keep full, while datagrams pass at once.

**Not fixed,** and no fix has been tried.

**Test.** `faults.a_narrow_link_for_tcp_alone_evicts_nobody`, which is expected to fail.

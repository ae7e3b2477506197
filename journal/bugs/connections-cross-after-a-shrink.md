# Over `net`, a shrink cost a second rank

**Showed.** After a shrink over `libfabric:net`, about one striped job in 75 lost a healthy rank as well.

**Cause.** The rank that had inherited an engine and an old engine connected to each other at once. libfabric 1.17 reuses the record of the dead rank's connection without
clearing its process id. So it took the connection that had won for an old one, and reset it.

**Fix.** Over that provider a process has two endpoints. It receives at the one whose address the others have, and sends from the other. So each connection is opened by one end only.
Letting only the lower rank connect would have needed a way to ask it to, and to wait while it is paused.

**Test.** `test_no_healthy_rank_is_blamed_after_a_shrink` in `tests/rdma`, which is no longer expected to fail, and `faults.stripes`. Seeds 970000 to 970299 of `striped_loss`,
`striped_loss_of_the_main_engine` and `striped_until_a_shrink` broke no promise, on a busy machine. Stripes were seen in use in 297 of those 300 jobs.

**Cost.** Over `net`, one more listening port, and two connections for a pair of nodes in place of one. That was not timed.

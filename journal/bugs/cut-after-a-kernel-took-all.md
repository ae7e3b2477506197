# A lasting cut was not reported, in a test that assumed small socket buffers

**Showed.** On a fresh clone, `net.All/Cut.ForGoodDuringASecondPauseIsALoss/libfabric_tcp_ofi_rxm` had no loss after 60 s. With 16 copies on four cores, 21 runs of 160 had not
ended after 15 s. With 8 copies on two cores, 4 of 32 had not after 12 s.

**Cause.** The test sends 16 MiB to a paused peer, cuts the path, and expects a loss because the rest of that body is held up. But this kernel lets a receive buffer grow to
32 MiB, where Debian 12's own stops at 6 MiB, and the two earlier bodies sometimes make it grow that far. In all four stuck runs, `ss` showed 16,777,280 bytes in the paused peer's receive
queue: the whole frame had arrived before the cut.

The transport was right. A cut that holds up nothing but an acknowledgement is no loss (`holds_data` in `TcpChannel::check`): the peer will find the frame when it resumes. A peer
that stays silent is found by the heartbeats, which this test of the transport alone does not have. Neither the provider nor the load is needed: with a buffer fixed at 64 MiB, the old
test was stuck in 4 runs of 4 over that provider, and in 4 of 4 over plain TCP.

**Fix.** The test sets its namespace's buffers to Debian 12's limits, 6 and 4 MiB, so that the cut always holds up data. Its bodies, timing, limit and assertion are the same. It passed 160 runs of 160 with 8 copies on
two cores, and 8 of 8 over each transport.

**Test.** The case that it had reached by chance has its own: `Cut.ForGoodOnceAPausedPeersKernelHasAllIsALossAtTheNextFrame` shows that the next frame does bring the loss. It passed 16 of 16 over each transport, under that load.

**What lost.**
- *Report a loss while an acknowledgement alone is held up.* It would evict a rank for a dead link that no data needs. Not built.
- *A longer body.* It changes the workload, and the next kernel may hold that too.
- Our first guess, from reading, was a redial that the paused peer's kernel had accepted, and that then waited for ever. No stuck run had such a socket, and TCP's keepalive would end it.

**Cost.** None in the library, which is unchanged.

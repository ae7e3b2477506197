# A stop or a cut during `lc_init` was waited for for two minutes

**Showed.** Two marked tests, left by [an earlier fix](kill-during-init.md). The longest exposure is while ranks wait for a late one.

**Cause.** A starting rank that is silent may only be slow, so silence was given the start-up timeout.

**Fix.** Two stages.

- Until the last round, only kernels are believed (`bootstrap/vigil.hpp`). A link whose other kernel answers neither pulses nor fresh calls for 1.6 s is cut. A launcher reads its ranks' states in `/proc`.
  Without a launcher, the rendezvous has the ranks of one machine watch each other.
- From before the last round until the watchdog runs, a thread answers for the rank (`runtime/start_watch.hpp`). A node from which nobody answers for 1.25 s loses its time to start, and so does a rank that its neighbour finds stopped.
  Until a node's first answer, it gets at least twice what the trial of addresses took, which allows for long queues and busy cores. ICMP from another node no longer ends that time.

**Test.** `tests/faults/detection/early_losses_test.py`, and `launch.LossesInInit`.

**Cost.** Five short packets a second on each link while ranks wait. One short-lived thread in up to eight ranks of a node. A debugger that holds a rank within `lc_init` now needs `LATECOMER_WAIT_FOR_STOPPED`, as it does afterwards.

**What failed.** An independent tester (a model) failed healthy starts with our first version in three ways. A pause of all ranks counted as a stop: now some rank must run and wait meanwhile.
A firewall dropped the fresh calls to a child's own port: they now go to one of `LATECOMER_PORTS`. And calls were given up after 0.2 s, too soon behind a growing queue: they are now kept, and made all the time on a slow path.

**Not built.** Heartbeats on the tree's TCP links would find a stopped rank that nobody can see. But at 20% loss TCP's own back-off makes such silences, by our estimate in many starts, and so does a starved process.

**Left open.** Before the last round: a stop that no running launcher or neighbour can see and pass on, and any loss within PMI, PMIx or the caller's allgather. The caller's allgather cannot be left at all.

Nor can the others be kept to 2 s beside the promise that a slow start is waited for. A rank that has reached nobody has sent no packet, whether it is dead or has yet to start.
And of a machine whose processes are all stopped, only the kernel answers, just as when those wait for a core or for a file server.

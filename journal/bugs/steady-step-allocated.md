# A steady step allocated on busy cores

**Showed.** `runtime.steady_step_tcp` and `_lone_ranks` failed by chance beside other work. With eight jobs on four cores, 12 runs of 12 failed. No result was wrong.

**Causes.** There were two, and each was enough.

1. The engine checks its connections every 50 ms. The throttle kept its marks in a `std::deque`, which allocates once for every 16 that pass through. So any 40 steps that took
   over 0.8 s allocated. Receipts and probes also built their packets in a new vector.
2. Twelve retired operations were kept. On busy cores the round trip lies about the 250 us that tell a tunnel, so the tree's radix went back and forth between 2 and 16,
   and the pieces among nine sizes. With the halo and the short sum that is over 20 plans, and schedules were built again for ever.

| Runs of those two tests, eight at a time on four cores | Failed |
|---|--:|
| before | 12 of 12 |
| with the marks in a vector | 8 of 18 |
| and one buffer for receipts, and 32 operations kept | 0 of 24 |
| with 12 kept, but the test's pieces fixed at 16 or 256 KiB | 0 of 21 |

**Fix.** The third row. The fourth would have left the default settings untested. The plan still wanders on such cores, and a program with more than 32 plans in turn still builds schedules.

**Tests.** `runtime.steady_step_fixed_plans` has one for each cause, which does not depend on load. Both failed before.

**Cost.** A communicator whose calls keep changing holds 20 more schedules. That was not timed.

**A third cause.** `_lone_ranks` later failed once more, since a node that seemed slow allocated whenever it renewed its lease under another plan. `Relief::decline` now works in space that it keeps, and its cache is gone.
That failure did not come again by itself: 18 runs, six at a time on two busy cores, passed before the change and after it. `make check` plays the test again.

# A busy neighbour on a rank's core

**Decision.** A waiting rank still yields its core after 20 us. But once a yield has cost it over 0.5 ms, it sleeps instead for the next 100 ms. And up to four ranks to a core, on one node,
poll for short values as long as they would on cores of their own. This explains and ends the case that [within a node](within-a-node.md#cores-shared-with-other-programs) could not reproduce.

`sched_yield` gives a thread that computes a whole time slice, even at `nice 5`. The earlier trial had a busy loop on every core, where plain MPI suffers as much.

Real seconds for 1,000 steps of 100 us of work and an 8-byte sum, one rank in turn 100 us late. Four cores of a Xeon, Linux's EEVDF scheduler, Open MPI 4.1; the range of three runs.

| 4 pinned ranks, a `nice 5` loop on one core | One node | Two emulated nodes |
|---|--:|--:|
| Open MPI | 0.264 | 0.26 - 0.27 |
| Always yield, as before | 1.36 - 1.41 | 1.36 - 1.50 |
| Never yield | 0.264 | |
| After a long yield, spin | 0.270 | 0.29 - 0.31 |
| After a long yield, spin for 300 us and then sleep | 0.27 - 0.28 | 0.27 - 0.29 |
| **After a long yield, sleep** | 0.26 - 0.27 | 0.24 - 0.28 |

On a quiet EPYC, in four alternated runs, the shim went from 1.14 - 1.20 to 0.270 - 0.273, beside Open MPI's 0.264 - 0.269.

Never yielding is as quick, but starves the engine's thread and other jobs. With the ranks not pinned, Open MPI took 1.2 to 3.7 s and we take 0.30.

## Ranks that share cores
Open MPI is told to yield here. We used to sleep after 50 us, and waking an idle virtual core is slow.

| | Open MPI | Sleep after 50 us | **Poll for 3 ms** |
|---|--:|--:|--:|
| 8 ranks, pinned in pairs | 0.304 | 0.35 | 0.306 |
| 8 ranks, not pinned | 0.32 - 0.47 | 0.43 - 0.48 | 0.35 - 0.46 |
| 16 ranks | 0.59 - 0.79 | 0.72 - 0.73 | 0.67 - 0.89 |
| 32 ranks (we keep sleeping) | 1.15 - 1.35 | 1.18 - 1.36 | 1.2 - 2.3 |
| 8 ranks and 4 MiB sums, exposed ms (likewise) | 12 - 17 | 6.5 - 7.7 | 8.2 - 9.4 |
| 8 ranks under a quota of two cores | 0.61 - 0.92 | 0.56 - 0.58 | 0.69 - 0.79 |

Runs that are not pinned depend on whether three ranks land on one core. Sleeping is better under a quota, but polling is level with MPI there, so we do not read the quota.
Four ranks on their own cores under that quota take 0.37 - 0.39 s, and Open MPI 0.35 - 0.39.

Counting yields (10 or 50) in place of time, or polling for 300 us, gained nothing. One cost was our own: the shim's probe of MPI yields too, so each look cost two rounds of turns. On a shared core it is now made every 300 us.

# On a busy machine, the shim's errors took up to 2.8 s

**Found by** CI, as a chance failure of `mpi.CurrentMpichErrors` whose output was lost. [A first look](shims-deadlines-were-judged-on-shared-cores.md) inferred a wait for a core, and gave the tests cores of their own.

**Showed.** Four jobs of three ranks under MPICH 5, and two busy loops, on three cores of a busy machine, as root. The alarm always sounded in time, after 1.4 to 1.7 s.
By `/proc/self/schedstat`, the program's thread then stood in the run queue for up to 1.3 s, in which it ran for 7 ms.

**Cause.** Our own threads outranked it. The watchdog took nice -20 where it could, which is 87 times the weight. After a loss it starts the thread that shrinks the world, which inherited that, and spins.
With group scheduling it is enough that such a thread runs on any core: the group's weight follows it there.

| | Jobs | Over 2 s | Latest error |
|---|--:|--:|--:|
| As it was | 96 | 4 | 2.75 s |
| The shrinking thread at the program's priority | 80 | 2 | 2.18 s |
| Also no nice -20 for the watchdog (no `CAP_SYS_NICE`) | 66 | 0 | 1.78 s |
| Or the watchdog at the lowest real-time priority, which has no weight | 66 | 0 | 1.78 s |
| **The watchdog with short slices, and real-time only when it is starved** | 66 | 0 | 1.79 s |

The machine's other load varied between the rows, which were run once each. CI's own failure was not repeated, so that this was its cause is inferred.

**Fix.** The shrinking thread takes the program's priority. The watchdog no longer takes nice -20, as in the last row.

**Test.** `test_the_thread_that_follows_the_survivors_does_not_outrank_the_program` in `mpi.OpenMpiErrors`.

**Cost.** None known.

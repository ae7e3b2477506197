# The promises after the fixes of detection, and what testers found

## The record
The check of [the last page](independent-check-4.md) was played again at 78bfb65, with seed 5800000, by somebody who wrote none of the code. **None of 206 jobs broke a promise,** among 401 faults and
2,883,467 results. Of those jobs, 93 tested the 2 s after a crash, 35 after a cut, 47 a resumed rank, 18 congestion, 120 shrinking and 25 rejoining.

The check itself caught only 11 of its 13 planted lies in that run, and so ended as failed. The other two were caught with other seeds.

After the fixes below, at 1f57991, somebody else played it with seed 5900000, and 68 more jobs of rejoins, replacements, full queues and cuts of TCP. **None of those 274 jobs broke a promise,** among 583 faults and 5,060,001 results.
That run too ended as failed, for one planted lie of 13. It was missed in three replays of its seed, where it is probably never told, and caught with six others.

At that commit `fault_sim` played 20,000 new seeds in each of 14 modes. [One run](bugs/slow-network-reports-late.md) left a rank in doubt.

## Testers
Each was given the code, the promises and the known bugs, and one part to break. Others were given a fix. Every find has a page in [bugs/](bugs), which says whether it is fixed.

| Part | What held | The worst find |
|---|---|---|
| The core | About 700 jobs and 9 million collectives under faults had no wrong value, hang or crash | A node that could only send cost a job with several communicators its verdict |
| The bindings | About 420 cases of PyTorch against Gloo, and 150 of Fortran | [A broadcast lost its last bytes under MPICH](bugs/mpich-packs-short.md) |
| The tools | 103 MD jobs with random faults ended in the right state | [The next job took a place in a running one](bugs/next-job-takes-a-place.md) |
| The fixes of detection | About 500 random jobs had no wrong result | The same as for the core, and [the wrong side of a split was blamed](bugs/wrong-side-of-a-split-blamed.md) |
| The fixes of PyTorch's callbacks | All stock hooks that run on a CPU | Two redesigns each gave new wrong sums, and [were undone](bugs/callbacks-issue-in-any-order.md) |
| The fixes of the shim and the launcher | 52,000 cases of derived datatypes | [A reset ended a healthy MPI job](bugs/lost-launcher-hangs-mpi.md) |
| The fix of full queues | Cuts, pauses, loss and queues, while new connections could be made | [TCP that was slower than datagrams evicted a node](bugs/own-bytes-keep-a-queue-full.md) |
| The fixes of verdicts | About 500 jobs had no wrong result or second verdict | [Hundreds of communicators outlasted a shorter queue](bugs/verdicts-of-many-communicators.md) |
| The fixes of replacements | 136 random faults never let two sides go on | [A spare still took a healthy machine's place](bugs/spare-takes-a-healthy-place.md) |
| The refusals of PyTorch's callbacks | No new wrong sum | [A long loop of callbacks overflowed the stack](bugs/callbacks-issue-in-any-order.md) |

Each tester of a fix found a bug that the fix had brought. The answers to the last three have had no tester.

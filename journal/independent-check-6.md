# The promises after the last changes to the protocols

## The record
At 0085b8a, somebody who wrote none of the code played [the check](independent-check-4.md) with seed 7100000. **None of 206 jobs broke a promise,** among 404 faults and 1,970,819 results,
and it caught all 13 planted lies. Nor did 26 jobs under limits, or 39 more under faults.

After the fixes below, at c74260c, somebody else played it with seed 7200000. **One of 206 jobs broke a promise,** among 397 faults and 1,765,585 results, none of them wrong.
A link fell to 2 Mbit/s behind a queue of 1 s, and [a healthy node was evicted](bugs/own-bytes-keep-a-queue-full.md). That came again in 1 of 8 replays, and in none of 40 jobs with other seeds.
The case that first showed that bug failed too, in its sixth job. Played side by side afterwards, it failed 0 of 198 jobs, and 1 of 197 at 0085b8a. So the bug is rare, open, and no worse than before.

At 2348e0c, 128 of 129 scenarios on request passed from seed 7300000. `jammed_for_good` 7300118 had no verdict. `fault_sim` passed 20,000 new seeds in each of 14 modes, with queues of 80 ms.
With 200 ms it fails 117 of 2,000, as it did before. Of the known bugs' cases, all 63 of wrong answers, security and crashes passed, 22 of 26 of detection, and 10 of 11 of libfabric.

With 3,000 communicators on six cores of a busy machine, the verdict was late or missing in 1 of 5 jobs at 0085b8a, and in 2 of 6 at c74260c.

## Testers
Every find has a page in [bugs/](bugs), which says whether it is fixed.

| Part | What held | The worst find |
|---|---|---|
| The core | No wrong result | [A wait still overran its limit](bugs/wait-overruns-its-limit.md) |
| The bindings | 106 jobs under faults, and about 330 forms of Fortran | [A change of ours had brought a wrong sum in PyTorch](bugs/callbacks-issue-in-any-order.md) |
| The tools | 126 MD jobs under faults ended in the right state, and the README's commands worked on a fresh checkout | [A spare took a healthy machine's place when node 0 was cut off](bugs/spare-takes-a-healthy-place.md) |
| The fixes of the bindings, twice | mpi4py's 1,354 tests under the shim | [A new order of exit handlers kept the others waiting](bugs/work-left-at-exit.md), and was undone |
| The fixes of the launcher, twice | No forked job | [A longer wait for a reset hid a launcher's death](bugs/reset-fails-mpi-finalize.md), and was undone |
| The fixes of the network | Plain cuts, kills and stops were as prompt as before | Probes of far peers kept a narrow link full, and [a wait for TCP's own queue](bugs/narrow-link-for-tcp-alone.md) made errors late. Both were undone |
| The fixes of the runtime | 32 faults during halos | `exit` from a signal's handler could deadlock on a recording |
| The fixes of verdicts | No wrong result or second verdict, and no regression | A stopped rank was not waited for behind a queue |
| The answers to those testers | 27 mixes of resets and other faults, and 740 exits from a handler | Two regressions that we kept, since the old bugs were commoner: [an outage during MPI's last barrier](bugs/reset-fails-mpi-finalize.md), and a rank that resumes with over 64 calls posted |
| The fix of a stalled exit | Collectives in exit handlers | [Another library's destructor met a silent watchdog](bugs/recording-on-a-stalled-disk.md) |

All but one of the testers of fixes found a bug that a fix had brought. The answer to the last has had no tester.

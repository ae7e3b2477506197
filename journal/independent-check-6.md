# The promises after the last changes to the protocols

## The record
At 0085b8a, somebody who wrote none of the code played [the check](independent-check-4.md) with seed 7100000. **None of 206 jobs broke a promise,** among 404 faults and 1,970,819 results,
and it caught all 13 planted lies. Nor did 26 jobs under limits, or 39 more under faults.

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

All but the last of the testers of fixes found a bug that a fix had brought.

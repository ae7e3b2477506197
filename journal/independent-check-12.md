# The quick check after the last fixes

Whoever played [the check](independent-check-4.md) had written none of the code. **No job broke a promise. The first run still failed, with exit status 2: it caught only 12 of its 13 planted lies.**
With that seed the thirteenth is never told. The run was not repeated.

| | Commit | Seed | Jobs | Faults | Results | Flagged | Lies caught |
|---|---|--:|--:|--:|--:|--:|--:|
| quick | ddfbc11e | 16100000 | 206 | 402 | 1,800,529 | 0 | 12 of 13 |

The first run had eight cores of a machine with 32, whose load was 19 at its start and end. In 1 of its 338 failed communicators, a success stood beside an error in doubt.

## What is promised, and what judges it

The numbers are those of the check's summary, and the jobs those of the first run.

| [Promise](../docs/guarantees.md) | Numbers | Jobs |
|---|---|--:|
| One result, equal to the reference. Order. No success before all have entered | 1 to 4 | 206 |
| An error within 2 s of a kill | 5 | 94 |
| The same for a cut, a cut of some packets, a second fault, and a lasting pause | 6, 7, 8, 12 | 35, 11, 16, 47 |
| A resumed rank succeeds or shares the error | 10 | 47 |
| Agreement, one verdict, no healthy rank blamed, confined doubt, and no two sides that go on | 9, 14 to 17, 20 | 142 |
| No false alarm from congestion, from lateness or brief faults, or from resets and damage | 11, 18, 19 | 18, 171, 17 |
| Survivors can shrink, and all ranks can rejoin | 21, 22 | 117, 25 |
| A ready value is exact, and its buffers are the caller's again | 23, 24 | 62, 75 |

## The lie that was never told

`lie-order-16102000` should make `lc_test` report a finished request as unfinished. The liar does so only between rank 1's 20th long sum and its 21st.
But the client calls `lc_test` only when it confirms two calls or more at once, and the seed decides how far its confirmations lag.
Here the lag rose from 0 to 11 calls at the 17th step. The 20th step then confirmed call 52 alone, and tested nothing.

We recomputed that from the seed, without the library. The same script names exactly the calls that were caught in the two records of [the last check](independent-check-11.md): 82 and 83, and 50 and 51.
With this job's other settings, 293 of 1,000 seeds never tell the lie. So the fault is the control's, and neither the judge's nor the library's.
In a copy, the liar now lies once, at rank 1's 20th `lc_test`.

## Not covered

The full check, and so ulimits, Ctrl-Z and other FPU modes. The 128 jobs that the last check added, for rails, splices, direct reads and other mechanisms. Verbs, real memory domains and cards, rails of unequal delay, several machines, the MPI shim, PyTorch, and `--hosts`. We did not review the changed tests.

**On the final code** (941337e3, seed 16200000), the same jobs were played in four parts side by side. None of 206 broke a promise, in 401 faults and 2,145,852 results. All 13 planted lies were caught.

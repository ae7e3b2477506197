# The full check, and every new mechanism under faults

Whoever played [the check](independent-check-4.md) had written none of the code. **No result was wrong. The full check still failed: its judge flagged 2 jobs of 1,297.**
We read both records and found no bug of the library. No limit was changed, and neither job was played again. After the last fixes, the quick check and the added jobs passed.

| | Commit | Seed | Jobs | Faults | Results | Flagged |
|---|---|--:|--:|--:|--:|--:|
| full | 5c64cc6c | 13100000 | 1,297 | 2,379 | 10,968,462 | 2 |
| the new mechanisms | 5c64cc6c | 13200000 | 128 | 302 | 6,119,992 | 0 |
| quick | 1a5b5980 | 13300000 | 206 | 398 | 1,580,319 | 0 |
| the new mechanisms | 1a5b5980 | 13400000 | 128 | 297 | 4,485,223 | 0 |

Each had eight cores of a machine with 32, whose load was 90 to 350 whenever we looked during the first row. The full and the quick check each caught all 13 planted lies.
In 30 of the full check's 1,967 failed communicators, a success stood beside an error in doubt.

While writing the added jobs we tried 29 of them, with seeds 13150000 and 13160000. None broke a promise. In one, `latecomer status PID` had not answered after 10 s, at a load of about 350, so it had no faults.
That command reads the descriptors of all the user's processes, but we did not trace the delay. The job itself ran on and ended well.

## The two jobs

**`stop-all-stagger-13101001`, "an error after 3.52 s", is the driver's mistake.** It works out when it resumed a node by subtracting the sleep that followed, and that sleep can overrun.
Rank 10 had its agreed error 0.6 ms before that supposed instant, so the judge counted the rank's own pause. Our copy of the driver now reads the clock before the signal, as it does for other pauses.

**`stop-quorum+small-13103001`, "not the same error", is [the lost last message](../docs/guarantees.md#what-no-system-can-promise).** Three nodes of four were paused. Ranks 7 to 9 succeeded at calls 670 to 672 in the 0.5 ms before the signal reached them,
and failed at 673 when they resumed. All others failed at 670, in doubt, 1.6 s or more after those successes. Cause and ranks were alike. The judge also compares the sequence, and we left it so.

## What was reached

Before each round of faults, a job waits for the evidence to rise. These counts are of the first run. The second reached every mechanism too.

| Mechanism | Jobs | Evidence | Rounds with it |
|---|--:|---|--:|
| Ranks' takes | 5 | its counter; 8 ranks on 8 cores, over libfabric | 12 of 13 |
| Lent cores | 3 | its counter | 7 of 7 |
| Claims of the root | 5 | its counter | 11 of 11 |
| Splices | 3 | successful calls of `sendfile` | 7 of 7 |
| The butterfly | 7 | its counter | 17 of 17 |
| The butterfly in slices | 7 | the same counter, with 32 KiB on 6, 8 or 9 nodes, which the planner's rule slices | 17 of 17 |
| The agreement in datagrams | 7 | over 200 datagrams in a second from threads other than the watchdog | 17 of 17 |
| Direct reads | 7 | its counter, and calls of `process_vm_readv` | 17 of 17 |
| Halos by teams | 7 | merged halos on a node that began with 19, 20 or 35 ranks. Teams have no counter | 17 of 17 |
| Folds by memory domain | 13 | its counter; 35 or 36 ranks, bound to the two memories of a synthetic topology | 31 of 33 |
| Rails | 12 | over 1 MiB more on each. In four jobs a card died three times, with no error | 30 of 30 |
| Nodes ordered by switch | 8 | `lc_comm_node` does not rise with the rank | 20 of 20 |

In 44 more jobs the client called `lc_comm_await_verdict`, and 21 went on after an error that had named nobody. All who went on had the same successes, and exact sums over the ranks of `lc_comm_job_rank`.
The 59 refusals took 1.71 s at most. We judged the shrink that followed, and so missed that the wait itself returned `LC_OK` on a blamed rank. Others found that, and adc23f77 fixes it.

## What the documents promise

We read the guarantees, the header and the user's pages again, and compared them with [the list of promises](../tests/promises.md). Every test that it names exists.
It lacked six marked tests and six promises, which it now has. We matched all names by a script, but read only some of the tests.

| Finding | Since |
|---|---|
| The manual said that errors on a slow network are still on time. At 400 ms one way, 3 of 300 simulated jobs are late, by up to 0.1 s, and one verdict omits a lost rank. At c2d6a585 it is 4 and 2 | marked tests, and a known issue |
| The late error of a rank that copies out a huge halo was a known issue without a test | marked in 1e1e1b82 |
| No scenario of `tests/faults` strikes direct reads, teams or folds by domain, or shrinks without awaiting the verdict | only this check does so under all kinds of fault |
| Nothing tests that `lc_init` raises the limit on open files | the list says so |

## Had a test become weaker?

We read every change to an existing test from 9c89c21f to 1a5b5980, and three earlier commits. We planted no bug. No seed was changed. These ask less than they did:

| Test | The difference |
|---|---|
| `sim.ThreeFailures` (82609cbf) | **It hid a regression** by forcing one engine. With the stripes that the library now chooses, a bystander's modelled 99th percentile is 74 us with pacing and 72 with a window of 2 MiB. With one engine it is 44 and 74. That case is marked since f0f884c0, and not fixed |
| `soak.py` (98346939) | The old limit of 60 s for stopping was wrong: three steps of 37 s lie between two votes. A job now has four times that, but each recorded call, and the exit after the vote, has 60 s. We refused a first version that could wait for ever. The longest call of the record that we read took 59.6 s |
| `blame_is_exact` (789c7497) | If a split leaves all witnesses in the minority, the majority may now have a verdict, which must blame exactly the minority. The check had followed the manual, which allowed none. `agreement` still judges what the witnesses protect |

The new `OpenScenarios` excused any failure of its job, a wrong sum too. That was mended in a2981198 and 8008757d.
8c2c40d3 gave a real link 60 steps to be found slow, where it had 10. With 6f050a2d it has 10 again, on cores of its own.

As strict as before, or stricter:

| Commits | Why |
|---|---|
| 8a4e1f24, 319e40f1, 6327b2d9 | The wait and the shrink are timed together, as the shrink alone was. A refused rank that shrinks now fails the job |
| 53251218 with 6327b2d9 | The first stopped the poster from racing the other threads, and the second tests that race by itself |
| aa7716dd | The simulator lacks the two mechanisms that it skips, and real jobs test them |
| c2b96ad7 | It hides one read from ThreadSanitizer, whose purpose is to find out whether the bytes have changed |
| cf6eb103, 67c1152a, 35071e66 | Only the set-up changed. The first had raced a documented rule |
| 1bf77b59 | A new marked test got more ranks, so that its bug shows |
| 8aba7ae7, 22fa5828, f02f5371, 6919f9fd, and the rest | They add cases, and drop none |

## Not covered

The full check at the last commit. Verbs, real memory domains and cards, several machines, the MPI shim, PyTorch, and `--hosts`.

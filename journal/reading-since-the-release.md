# What has become looser since the release?

A model that wrote none of the library compared the tests and the promises with 90f3ae10's, and read the changes that had no second reader. All runs had four cores, which others shared.

## Tests that had become less strict

| Test | Now |
|---|---|
| A commit that is cut off | The old test demanded all or none, which no system can give. Its replacement has the same job and cut: three nodes succeed, and the fourth must fail within 2 s, in doubt. It passed 14 runs of 14. |
| `poster_test` | A set stays held for ten times the patience again. |
| The two layouts | Checkpoints run on 5 ranks in 3 nodes again. Block calls had lost only their run on the engine, which is gone, and now also run without crates. Each passed 10 of 10. |
| The halo's 24 pause seeds | They are back, and passed once. Ten runs would have taken half an hour. |
| `rig_test` | No halo reaches the engine, so it now asserts that. It also [failed by chance](bugs/the-rig-counted-turns-for-commits.md). |
| `takes_test` | **Still looser.** The old form fails, since a process without an engine now verifies its own halo in a turn. Crediting only the rank's own thread passed 10 of 10, and was merged. Under AddressSanitizer on one core it then did not end in 25 s, where today's form takes 11 to 14, so we took it back. |
| `crowded_test`, `courier_test` | **Unchanged.** Their limits were those of a blame after 0.75 s, which [the promise of 1.3 s](machines-that-stall.md#what-it-costs-and-what-is-left) rules out. |
| `paths_test` | **Unchanged.** The lost check counted the engine's last fold of a short value, and scripts make none. Its other two bounds are tighter than they were. |

## The new calls under faults

`pauses.further_calls` and `faults.further_calls` draw bounded halos, all-to-alls, gathers, scatters and sums of terms. They have seeds and a load of their own, so no other workload has moved.
The first passed 72 jobs, before halos on shared cores changed their route. The second kills, pauses, cuts and damages four jobs in 10 s, and passed 14 runs of 14, three of them after that change.

**The seeded faults still play no crates.** A crate lives in a dock, in shared memory, which that simulator lacks. A stand-in would test only itself. By the sender's rule, the all-to-alls of both new tests go in crates. We did not count them.

## The same logic twice

A search for repeated lines gave 47 pairs in `src/` and 5 in `tools/`. One was logic, a launcher's poll of its waiting ranks, and is now written once. The others that were listed look like constants, declarations and wrappers. We did not open them all.

## The promises

- **The changelog hid fifteen upgrade steps** in the section of 0.2.0, and did not say that the two versions form no job. That is mended, and the old section reads as it was released.
- `docs/guarantees.md` and `SECURITY.md` have lost no promise. What left `docs/failures.md` stands in the recovery's README.
- **Weaker, and now with a step:** a lost stretch of nodes is outlasted up to 44%, and a second loss can need a second shrink.
- **Weaker, and in the changelog without a step:** a sick machine's living launcher can be replaced, and a dead one after 1.6 s, not 1.7. No setting undoes either.
- Every test that `tests/open-bugs.md` names exists and is marked, and every marked test is named. But 22 of its lines name no test.

Of the 21 tests whose names left `tests/open` and `tests/launch`, five pinned rules for named pipes that a stricter one has replaced. The other 16 were of open bugs:

| | |
|---|---|
| Mended, or now refused | A filter in a sourced file, two filters at once, two cases of named pipes, a suspension after a finish, quadruple numbers, a callback's new `data` |
| Partly mended, and marked again | The cut recording |
| **Not mended, but declared a rule of use** | A killed feeder, a filter that ends unseen, a pipe that is open only briefly, a frozen launcher's place, two cases of Fortran's pointers to a component, a write into a library buffer in flight, an `irecv` before its wait |

The last eight were broken in 90f3ae10 too. No marked test shows them now, and the first three can lose data with exit code 0.

## Second readings

| Change | Verdict |
|---|---|
| The count in `runtime.fallback_to_tcp` | Sound. It counts processes that receive vectors, so it would miss two engines in one process, which seven ranks a node never have. |
| The straggler's 250 ms under ThreadSanitizer | It changes a test's timing after a failure. But it is no fault test, the assertions are the same, and the other builds keep 50 ms. The cause is only inferred. |
| The codec's flags | Sound. It had no test, and now has one. |
| The planted bug of two openers, the `connect` hook, the lifter's test | Sound. Two threads can race to set the hook's pointer, but to one value. |
| A restore that finds none (6fa9e183) | **It had a hole:** [a replacement's ranks still vouched](bugs/restore-finds-none-after-a-save.md). |
| Restores on a split (1cfbd3f2) | Sound for its case, but only the choice has a test. **A lead, not run:** such a restore erases its ranks' unsealed records, and no longer outnumbers them. A save that only the other half had sealed can then win, which mostly gives a needless `LC_ERR_CHECKPOINT_LOST`. |
| Halos on shared cores | We found no lost wake-up. A crate that waited for room, and a mismatch, can now wait up to 1 s for an idle thread. |
| A withdrawn second copy (4ef6769b) | Sound: no ledger commits beyond what it has acknowledged. ThreadSanitizer no longer sees the reads within the provider's writes and polls, stale or not. |
| The shim's deadlines on their own cores, the long forks alone | No limit or assertion has changed. Both now run under less load, after failures or stalls under it. |
| The others from dd2af8ce to d1c60efa | No looser check and no race that we saw. The simulator's suites and tables were not read. |

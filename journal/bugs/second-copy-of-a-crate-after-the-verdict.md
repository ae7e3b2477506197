# A second copy of a crate made healthy ranks abort after another's loss

**Found by** an independent tester (a model) who checked a record of calls against the promises, and in part by a cold review of the code.

**Showed.** With nine or more short halos or all-to-alls open, one killed or paused rank made healthy ones die of `broken invariant at src/shm/dock.cpp:64`. If one of them kept the lost rank's copy, a confirmed checkpoint was gone.

**Cause.** A call that succeeds by the verdict is completed, but never committed. Its dock was free once all local ranks had completed it, while its crates were dropped only once it had committed.
So the crate of the call a window later took the dock, and a second copy of the earlier one broke the check. A rank could also walk the later call's list in search of the earlier one's end, and follow a null address.

**Fix.** A frozen node neither lands nor collects. It will acknowledge nothing more, and what it has acknowledged has all its parcels. Comparing with the ranks' progress too would have mended only the first fault.

The other readers of `committed()` were read for the same mistake. Those that lend memory wait for the commit, and so only keep it longer. Those that look at a slot rely on no rank entering a call once the ledger is frozen, which holds.

**Test.** `Docks.TakeNoSecondCopyForACallThatSucceededByTheVerdict` and `Docks.AreNotReadForACallThatSucceededByTheVerdict`. **Cost:** one more load for each crate.

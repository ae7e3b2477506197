# A proposal just before the deadline left no rank that might shrink

**Found by** a marked test, left by [overtime](../overtime.md).

**Showed.** At 400 ms one way, all survivors were refused in 5 simulated jobs of 200.

**Cause.** The proposal let a call succeed that nobody had seen commit. It could not be decided in time, so all ranks failed that call, and then differed from the verdict.

**Fix.** Such a proposal is held back if less than a round trip is left, and heartbeats take 0.25 s or more. In overtime it is made anew, from what the ranks have returned. To the protocol that is a slow proposer.
None of 600 jobs fails now.

**Not built.** We had meant to compare the ranks' successes in the new communicator's first call. But then one rank that differs would fail all the others, which today go on without it.

**Test.** `test_some_rank_may_shrink_at_400_ms_one_way` in `recovery.SlowNetwork`, which has lost its mark.

**Cost.** Of those 200 jobs, 8 have an error with a verdict on some rank, and not 10.

**Still open.** With 32 nodes at 200 ms, the verdict reaches some ranks just before their deadline and others just after. Those really have returned different things. Or it narrowly misses all, which the proposer cannot foresee.
`test_all_of_32_nodes_may_shrink_at_200_ms_one_way` is expected to fail.

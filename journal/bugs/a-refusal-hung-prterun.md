# The refusal of a lone MPI rank hung `prterun`

**Found by** CI: `mpi.AnotherMpi` timed out once. On three busy cores, 6 of 20 such jobs hung.

**Cause.** Only rank 0 had to ask PMIx for the job's size. Rank 1 failed at once, so the launcher killed rank 0 as it connected. PMIx's server then waited for a mutex for ever.

**Fix.** All ranks connect, and wait for each other before they fail. Under the same load, 281 of 281 jobs then ended in words.

**Test.** `test_no_rank_fails_while_another_has_yet_to_reach_prterun` holds rank 0 back, so that the cause shows every time. It and `test_nor_under_one_that_states_no_size_or_behind_a_script` require each launcher to end, with the right code.

**Cost.** If only some ranks have the shim, their error comes after the start-up timeout.

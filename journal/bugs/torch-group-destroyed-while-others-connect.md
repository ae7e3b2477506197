# A group that was destroyed at once broke the ranks that were still making it

**Found by** playing PyTorch's own tests of Gloo on our back end.

**Showed.** In tests that make no blocking collective, one rank's `init_process_group` now and then hung, or a rank could not connect. Gloo alone has this too.

**Cause.** A rank is done with Gloo's connections before the others are, and closed them.

**Fix.** The ranks pass a `monitored_barrier` of Gloo's before they return. A plain barrier showed in PyTorch's flight recorder. A tester (a model) of the fix found that a timeout of centuries overflowed this one, so it waits a year at most.

**Test.** `test_a_group_may_be_destroyed_as_soon_as_it_is_made`. It is a race, which showed in about half of the runs.

**Cost.** That barrier. With the plain one, forty groups of four ranks on three cores took 2.7 to 3.5 s instead of 2.6.

**The rest of those tests.** They were the 43 for CPUs in `test_c10d.py` of PyTorch 1.8, the latest whole copy at hand, run under 2.14 without comparing the texts of errors. Gloo passes 37, and ours 32 of those.
The other five expect the refusal of lists that we accept, such as tensors of unequal sizes.

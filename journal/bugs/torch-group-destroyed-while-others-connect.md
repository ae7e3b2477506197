# A group that was destroyed at once broke the ranks that were still making it

**Found by** playing PyTorch's own tests of Gloo on our back end.

**Showed.** In tests that make no blocking collective, one rank's `init_process_group` now and then hung, or a rank could not connect. Gloo alone has this too.

**Cause.** A rank is done with Gloo's connections before the others are, and closed them.

**Fix.** The ranks pass a barrier of Gloo's before they return.

**Test.** `test_a_group_may_be_destroyed_as_soon_as_it_is_made`. It is a race, which showed in about half of the runs.

**Cost.** That barrier. Forty groups of four ranks on three cores took 2.6 s before, and 2.7 to 3.5 s after.

# The checker let a verdict blame the bystanders of a cut

**Found by** [the largest run](../the-largest-run.md): a cut of one machine got 47 healthy ranks blamed, and `check_machines.py` only counted them.

**Cause.** Its `blame` allowed any rank that a fault had hit, and a cut hits the ranks at both ends. `blame_is_exact` knows better, but judges only jobs with a single fault.

**Fix.** Where a cut leaves a majority on one side and all other nodes on the other, it excuses no blame for that majority.

**Test.** `test_blame_for_a_bystander_of_one_cut_among_several` in `faults.checker`.

**Cost.** None: only the checker has changed.

# A healthy witness was blamed for a rack without TCP

**Showed.** An independent tester of [the least cover](healthy-nodes-evicted-for-broken-links.md) cut the TCP of five nodes of twelve. The majority could not go on.

**Cause.** A verdict keeps only 32 links. Data goes through the witnesses, so most of those links ended at a healthy one, which then seemed the worst off.

**Fix.** A node counts only the broken links to the eight nodes that it has surveyed, which are spread evenly. If not all links could be kept, those that miss most of their eight go first.
A link that was given up carries that count too, or the node that raised the alarm would be overlooked.

**Test.** `faults.a_majority_goes_on_without_a_large_rack_that_has_lost_tcp` and `Blame.AWitnessIsNotBlamedForItsManyLinksToARack`.

**Cost.** None that we know of.

**What failed.** Eight samples were not enough for halves, or for large or scattered minorities. [The survey now goes to the committee](wrong-side-of-a-split-blamed.md).

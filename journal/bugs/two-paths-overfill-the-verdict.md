# One pause or kill left all survivors in doubt

**Found by** an independent tester (a model) of the core's data path, after a review had suspected it.

**Showed.** A step of three sums with local completion, beside a rank that is always late. After one pause, all survivors failed `in_doubt` and were refused the shrink, in 21 of 24 jobs. In two, the resumed rank failed a sum that had succeeded elsewhere.

**Cause.** A verdict carries 1,088 bytes of short results, so no node may acknowledge more. The scripts' player and the engine each counted only their own operations. Once a straggler is nominated, scalars go to the engine while other short calls stay scripts.

**Fix.** The ledger keeps each acknowledged operation's share, and alone decides what may be acknowledged. Both counts are gone. It asserts that, and the order of commits.
The player now also asserts that an operation lies within the window. Before, only the library's host did, and a simulated one that overran it got [a wrong sum](../agreement-script.md).

**Test.** `recovery.scripts_beside_a_stragglers_scalars` plays seeded faults with both kinds of result. `recovery.planted_bugs` puts the old mistake back and must catch it.

**Cost.** One store for each operation, in the line that the acknowledgement writes anyway.

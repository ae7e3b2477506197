# A recording's steps and nodes were misjudged

**Found by** independent testers (models) of the operator's tools.

**Showed.** 14 h for 3.1 when every eighth step was slow. 1,000 h for 22 when the MD example wrote checkpoints. Two sums of the set-up became the only step, and 100 small sums a step were played as one.
Nodes of 1, 4 and 4 ranks were played as nine. `workload karsvik OUT` ignored a recording of that name.

**Cause.** The step is a guess, and nothing checked it. A gap counted as short only by comparison with the long ones. Node 0's size stood for all.

**Fix.** Vectors are back to back only if the gap is also short in itself. Four checks look for another step that fits rank 0's calls; each names its cause, and withholds the hours.
Uneven nodes are listed. A recording wins over a public name, and options that a folder would ignore are refused.

**What no guess can find.** A program that makes the same calls twice in a step, with like compute before each, cannot be told from one with twice the steps.

**Test.** `cli.RecordedSteps`.

**Cost.** Some recordings whose guess was right get no hours, such as that of a step with two evenly spaced halos.

# A stalled node was blamed in place of a rack without TCP

**Found by** us, after `faults.half_of_a_large_job_goes_on_without_the_half_that_has_lost_tcp` had failed once in CI. Of 16 nodes, 8 lose TCP, and the others must go on.

**It did not come again by itself.** With up to eight such jobs at once on eight cores, 528 of 530 runs passed. The other two began together, beside compilers on the same cores, where healthy links stalled too and the alarm came too late for a verdict.
So we stopped ranks, or that process, once in each run for 0.1 to 0.6 s, and logged what each verdict was made of. That showed two faults and two limits. We cannot prove which was CI's.

## A node that is cut off complains of a healthy one

The verdict keeps one complaint, and prefers that of the lowest rank. Here it is mostly by a node without TCP, about node 0 or 1. That does no harm while all answer the roll call, since the links then decide.
But a suspect gets no [alibi](../machines-that-stall.md#the-design). So if it stalled for 0.4 s just then, it alone was blamed, and the eight stayed.

**Fix.** Whom a complaint names is no suspect, if links are cut and are explained without that node. Its own long silence still counts against it.

## The links that were kept told of only four nodes

Of links that weigh the same, the 32 that are kept were those of the lowest reporters, eight each. The other nodes of the rack took a second verdict, and so a second chance to miss one.

**Fix.** Equal links are ordered by the exclusive or of their ends, of which each node has each value once. The order is still total, so merging is still commutative.

## Numbers

Real processes, on a busy machine.

| | Before | After |
|---|--:|--:|
| Node 0 stops for 0.6 s, from 1.10 to 1.18 s after the cut: it is evicted | 17 of 48 | 0 of 50 |
| Of those runs in which it is not, the rack takes more than one shrink | 15 of 31 | 3 of 50 |
| No stall, three jobs at once: more than one shrink | 51 of 70 | 4 of 43 |

The two runs of the last row had unlike loads and priorities. The test and its sibling with 5 nodes of 12 then passed 60 times each, three at a time on four cores.

**Tests.** `recovery.RollClosing.AStalledNodeIsNotBlamedForTheComplaintOfOneThatIsCutOff` and `recovery.Blame.SoDoesOneWhoseLinksAllWeighTheSame`. Both failed before. The test that found it is unchanged.

**Cost.** The cover is worked out a few more times in a roll call, and only if links are cut.

## What is left

In CI's run a rank of the rack had no verdict, and the test had taken 4.9 s. Either of the first two below fits that, if the first verdict had left some of the rack. With one shrink, the first has half as many chances, and the second needs three stalls in a row and not two.

- **A network that stands still for 0.55 s from the alarm leaves no time for a verdict.** The alarm comes after 1.15 to 1.3 s, and a rank that hears no majority gives up at 1.7 s. The guarantees allow that, and a program can await the verdict. This test's does not.
- **A stall of 0.2 to 0.6 s shortly before the alarm makes healthy nodes count as beset,** in about one such run of six. They miss the rack and, for a moment, one of their own side. No majority is left then, so the verdict blames nobody, and the job tries again. Twice after the same number of collectives ends it.
  We thought of counting only links that have been missed for longer. But the survey's own links are hardly older at the alarm. In an outage of all TCP, a node whose survey was late would then pass for healthy, and others would be evicted. To blame nobody is the safer mistake.
- **A shrunken communicator inherits the age of a stall.** If a part of the rack is left, its data has been held up all along, so a node that stalls then has only 0.65 s. That evicted a healthy node in 1 of 116 runs with stalls of 0.6 to 1.25 s.
  Counting from the communicator's start should mend it, and was not tried.

**Wrong guesses.** That the test races with a late error of a blamed rank, and that a cut of the old communicator is reported to the new one. No run showed either.

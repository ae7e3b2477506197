# On nodes of hundreds of ranks, a verdict took all the cores

**Showed.** With 8,192 ranks on 16 machines of 8 cores, a paused machine gave errors after up to 2.6 and 3.1 s. In one run 433 healthy ranks were blamed, and the other had no verdict ([the run](../the-largest-run.md)).

**Cause.** Each rank posted its whole state on the node's board as it woke, and again as it answered the roll call. Each also decoded and merged every other's post, so 512 ranks made a quarter of a million merges at least.
A roll is now kept as runs, and halfway through a roll call it has very many, which made a merge dearer than with the old bitmap. The watchdogs of one machine used 8.7 core-seconds, 40% of them on those runs.
The simulations charge nothing for a merge.

**Fix.** A rank remembers what the board holds, and posts only if it knows more. That it is awake, and has answered, are flags in its slot.
It sets them after its post, and others read them before the posts, so an answer is never seen without what came with it. A bitmap is decoded by runs, and not bit by bit.

| slowest error, s, one run each | before | after |
|---|--:|--:|
| A kill on one node of 512, on two cores | 2.34 | 0.53 |
| A pause on 16 machines, which were not the same ones | 2.64; 3.05 | 1.53; 1.81 |

We did not time the decoding apart.

**Test.** `recovery.Crowded.FewRanksOfANodePostOnItsBoard`: 14 of a node's 256 ranks post, where all did.

**Cost.** A second copy of the state in each rank during a recovery, and a second merge for each post that it reads.

**Not built.** Posting only a rank's own part of the roll makes each merge cheap, but leaves their number. Leaving the roll to the representative would change what other ranks answer to gossip.

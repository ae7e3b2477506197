# Deaf nodes that gave up spoiled the majority's verdict

**Found by** [a play of all scenarios](../all-scenarios-again.md): when three neighbouring nodes stopped receiving, the others' errors had no verdict in 8 runs of 9.

**Cause.** No healthy node accuses the middle one, so the roll call runs to its end, 1.70 s after the fault. A rank that hears no majority gives up at that same time, and a deaf one can still say so. No verdict binds that is proposed after such news.

**Fix.** A rank that has heard the majority, and was not paused, sets aside the word of one that gave up without hearing it. That one is absent from the roll and is blamed, as if it were cut off both ways.
The word is taken in if this rank is paused or gives up itself, and the sender repeats it if it comes to hear the majority. To the protocol this is a delayed datagram, which the models allow already. No timer has changed.

**Not taken.** Giving up alone at 1.80 s passed 12 jobs of 12, but only moves the tie, and takes a third of the slack of every rank that is cut off.

**Tests.** `recovery.RollClosing.DeafNodesThatGiveUpAreBlamedLikeAnyThatAreCutOff`, `.AQuorumThatIsPausedMeanwhileSharesTheirError` for the other side, and `faults.deaf_neighbours`, which plays the job that found it.

**Cost.** None.

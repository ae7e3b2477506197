# Sixteen open halos to two ranks aborted a job

**Found by** two independent testers (models), one of the core and one who checked a record of calls.

**Showed.** On 8 nodes of 64 ranks, each sent 2 KiB to ranks 0 and 1 in 16 open halos. The job failed with "too many shared blocks are in use".

**Cause.** A dock sized its blocks as if a node's ranks read equal shares of the crates. Two read them all, and a pool has 1,024 blocks.

**Fix.** Each further block of an operation is twice as long as the one before, so no guess of a share is left. The agreement's rooms had a like guess, and now double too.

**Test.** `Docks.GrowForAWindowOfCratesFromEveryRank`. **Cost:** up to twice the address space, whose unused part takes no pages.

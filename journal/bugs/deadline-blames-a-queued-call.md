# The deadline blamed a rank whose call waited in its own queue

**Found by** an independent tester (a model) of the core's data path.

**Showed.** A gather to rank 0 and a broadcast of its output are started together. The verdict on a late rank blamed rank 0 too, and a slow gather failed a job in which nobody was late.

**Cause.** The root posts the broadcast only once the gather has been delivered. Only a wait for a slot counted as having arrived.

**Fix.** A rank has arrived for every call that it has made, whatever keeps that in its queue.

**Test.** `Deadline.SparesARankWhoseCallAwaitsTheOutputOfItsEarlierOne`, which failed before.

**Left.** A stall of the network that outlasts the deadline can still call a punctual rank late, since that has not yet made its next call.

## Ranks that wait in an earlier call

An independent tester (a model) of that fix found that one late rank of six got five blamed, if rank 0 had started three calls while the others blocked in the first. Each open operation had its own timer, so the query for a later one could come first.
Now only the oldest is ever overdue, and its time counts from the commit before it, as on a single node. The test is `Deadline.SparesRanksThatWaitInAnEarlierCall`, which failed before.

# The deadline blamed a rank whose call waited in its own queue

**Found by** an independent tester (a model) of the core's data path.

**Showed.** A gather to rank 0 and a broadcast of its output are started together. The verdict on a late rank blamed rank 0 too, and a slow gather failed a job in which nobody was late.

**Cause.** The root posts the broadcast only once the gather has been delivered. Only a wait for a slot counted as having arrived.

**Fix.** A rank has arrived for every call that it has made, whatever keeps that in its queue.

**Test.** `Deadline.SparesARankWhoseCallAwaitsTheOutputOfItsEarlierOne`, which failed before.

**Left.** A stall of the network that outlasts the deadline can still call a punctual rank late, since that has not yet made its next call.

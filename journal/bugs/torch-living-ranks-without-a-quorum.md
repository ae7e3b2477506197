# Without a quorum, living ranks could not send to each other

**Found by** an independent tester (a model) of the clients.

**Showed.** Three of five workers of `multiprocessing` had finished. After 1.8 s, a `recv` between the other two raised.

**Cause.** Without a verdict, every rank of another node counted as lost.

**Fix.** The partner is then asked. Each rank posts a receive for each other's question when the group is made, and Gloo's own thread answers. One that does so within 0.1 s is there.

**What lost.** To count only a rank's own suspects would let one that is cut off wait for the rest until the timeout.

**Left.** A rank can be asked once. If it freezes after that, the wait lasts until the timeout. At a round trip of over 0.1 s, the first wait still fails.

**Test.** `torch.TimedMessages`.

**Cost.** Without a verdict, the error for a silent partner is 0.1 s later. A group keeps one open receive for each other rank.

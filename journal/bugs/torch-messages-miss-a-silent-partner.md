# `send` and `recv` waited 30 minutes for a frozen partner

**Found by** a reader (a model) of the manual.

**Cause.** They wait in Gloo, which notices only a connection that ends.

**Fix.** Another thread waits in Gloo. The caller asks the group's communicator every 25 ms whether the partner is lost, and then aborts that wait.
Short waits in Gloo would need no thread, but one that times out closes the group's connections.

**Test.** `torch.Messages`.

**Cost.** A thread is started for each wait. A partner that is stopped for over a second now fails a message, as it would a collective.

**What failed.** At first a receive from any rank failed at any loss. A tester of the fix found that it stayed posted in Gloo, and swallowed a survivor's next message. It now fails only once all others are lost.

**Later fixes:** [a second loss](torch-second-loss.md), [a message on its way](torch-message-given-up-on-its-way.md), [no quorum](torch-living-ranks-without-a-quorum.md) and [partners that have exited](torch-receive-outlasts-all-partners.md).

# After an outage of over 20 s, every new communicator with that node failed

**Found by** an independent tester (a model) of the promises. A node was cut off for 26 s. Three seconds after that had healed, `lc_comm_create` succeeded, and every sum blamed the healthy node.

**Cause.** The dialer went on with the failed communicator's frames, and after 20 s without an answer gave the peer up for good. [An earlier fix](peer-given-up-stayed-lost.md) spared only peers that answered pings.
A firewall that refused TCP and datagrams did the same after 2 s.

**Fix.** Whom a loss blames no longer decides whether it is final. It is final only on proof that the process has ended, or if a stream cannot go on. After any outage the channels rest.

**Test.** `Reconnect.APeerThatAnsweredNothingAtAllIsReachedAgain`.

**Cost.** The heads that were under way to a machine without power are kept until the process ends.

# Over libfabric, whoever took a dead rank's port was sent the job's data

**Found by** a developer (a model), by playing [the case of the datagrams](dead-ranks-port-gets-results.md) over `net` and `tcp`.

**Showed.** Another user listened at the ports of a killed rank, and echoed the provider's request for a connection. It was sent whole short sums, and pieces of long ones.

**Cause.** The provider connects again without telling its owner, and then sends whatever it is given.

**Fix.** Two parts, on every provider.

- A packet is encrypted behind its header.
- A write is not, since that would take a copy and a pass of the cipher at each end. But a provider answers "later" while it connects. After any such answer, a link's writes wait until the peer has acknowledged a packet that was sent afterwards.
  That is the handshake, made above the provider. A full queue gives the same answer, and so costs a round trip too.

A connection that the provider *accepts* gives no such sign. Over `net` and `tcp` [none is used for sending](strangers-at-a-providers-port.md). Over verbs one can be, so that hole remains for writes.

**Test.** `net.All/TcpProvider.*`, which fails on all three providers without the handshake.

**Cost.** ChaCha20 at both ends for each packet, of at most 8 KiB. One more round trip before a link's first write.

# Strangers at a provider's own port (open)

**Showed.** Another user attacked running jobs over TCP and four software providers, with scans, garbage, short and idle connections, and well-formed packets and writes.
Over TCP nothing happened. Over libfabric two things did. Garbage crashed a rank in `udp;ofi_rxd`. And a request for a connection that named a peer's port took over that
peer's connection in `net`, so that the stranger was sent about 100 KB of the job's traffic.

**Cause.** A provider parses packets and accepts connections before we see anything. It knows a peer by its IP address and by a port that the request itself names. By its source, rxm does so on verbs too.

**Fix.** None. Reliable-datagram endpoints give their owner no say in whom they accept. It would take connected endpoints with a handshake of our own, or encryption.
[SECURITY.md](../../SECURITY.md) now says what is exposed.

**Test.** `rdma.providers_ports`, which is expected to fail.

**Cost.** None.

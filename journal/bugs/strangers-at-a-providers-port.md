# Strangers at a provider's own port (partly open)

**Showed.** Another user attacked running jobs over TCP and four software providers, with scans, garbage, short and idle connections, and well-formed packets and writes.
Over TCP nothing happened. Over libfabric two things did. Garbage crashed a rank in `udp;ofi_rxd`. And a request for a connection that named a peer's port took over that
peer's connection in `net`, so that the stranger was sent about 100 KB of the job's traffic.

**Cause.** A provider parses packets and accepts connections before we see anything. It knows a peer by its IP address and by a port that the request itself names. By its source, rxm does so on verbs too.

**Fix.** Over `net` and `tcp`, with or without rxm, all is sent from a second endpoint, and a socket filter drops every call to that endpoint's port. So data goes only over connections that the rank has opened.
`udp;ofi_rxd` is refused outside the tests: an independent tester (a model) also crashed it with one damaged byte, inside the provider.

**Why no handshake.** Reliable-datagram endpoints give their owner no say in whom they accept, and do not tell it when a connection is replaced. A handshake above them covers only connections that the sender's provider opens, and none that it accepts.
Connected endpoints would allow one. That is a new port for verbs, with our own management of connections, and `efa`, `cxi` and `psm3` have none. It was not built.

**Left open.** Verbs has no socket to filter. [A dead rank's port](dead-ranks-port-over-libfabric.md) has a fix of its own. A flood still uses up memory. [SECURITY.md](../../SECURITY.md) says so.

**Test.** `rdma.providers_ports.Strangers`, and `faults.the_provider_that_a_damaged_header_would_crash_is_refused`. `rdma.providers_ports.Floods` is expected to fail.

**Cost.** A second endpoint, and two connections a pair, over rxm on TCP. `net` had them already.

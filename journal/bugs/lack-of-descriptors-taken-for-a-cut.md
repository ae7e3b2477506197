# A rank without descriptors had its whole node evicted

**Showed.** In [the shortage sweep](../../tests/shortage/README.md). A node's leader could open no more sockets, and the verdict was "lost ranks
0-1", of which rank 1 lacked nothing.

**Cause.** A dial that fails on this machine counted like one that fails on the way, and so ended as a cut between nodes.

**Fix.** Once an outage has lasted a quarter of the timeout, a dial that finds no descriptor, memory or port fails the communicator with
`LC_CAUSE_ABORTED`, as an `accept` does. Until then it is tried again.

**Test.** `Tcp.ALackOfDescriptorsIsNotThePeersFault`.

**Cost.** A shortage of between 0.5 s and about 1.5 s used to pass unnoticed. `EADDRNOTAVAIL` still counts as a cut, since a lost address gives it too.

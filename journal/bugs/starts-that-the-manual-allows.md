# Starts failed where the manual says that they work

Independent testers (models) of the network and of odd sites found the first five, and a reading found the last.

| Showed | Cause | Fix |
|---|---|---|
| A wrong MTU failed `lc_init`. | The trial of addresses took a stall of 10,000 bytes for no path. Tables of a dozen ranks would have stalled too. | A stalled probe adds short calls. If no choice of addresses is better, such a path is used, with a warning. Start-up's own links send segments of 536 bytes. |
| Over libfabric, one broken pair failed it after 25 s. | A relay needs TCP connections to both ends. A leaf knew no third node at its first stall. Greeting those that it met later was not enough: the far end, with nothing to send, greeted nobody. | A greeting names the far end, and the third node connects to it. |
| `auto` ran out of ports as it fell back. | It still held two transports. | They are closed first. |
| An early caller took the rendezvous's port. | It connected to itself, and left the port in TIME-WAIT. | That connection is reset. |
| Machines without IPv4 were told to look at their firewall. | Their only address was loopback. | The error says so. |
| Where `sendfile` is refused, each long body cost a connection. | Any error was the connection's end. | The body is copied. |

**Test.** `tests/faults/detection/odd_sites_test.py`, `bootstrap.OddStarts`, `net.SocketWrite.CopiesWhatTheKernelRefusesToSplice`. A test that demanded the failure under a wrong MTU now demands the warning
(`launch.Namespaces.APathThatLosesLongPacketsCostsOnlyAWarning`), and another keeps the failure for connections that carry nothing.

**Cost.** A start under a wrong MTU takes about 4 s longer than a sound one.

# An overload by tiny packets stops the data, or the heartbeats

**Showed.** An independent tester overloaded a link of 10 Mbit/s by a tenth, with packets of 100 bytes, and no sum completed. With 64 bytes, and half as much again as the link carries, a node was evicted.

**Cause.** A queue that is full, and limited in bytes, has room only for packets about as short as those that fill it. [Our shortest](congestion-taken-for-a-wrong-mtu.md) are longer.

**Not fixed.** Three prototypes for the data completed no sum of 32 KiB in 10 s, in eight jobs:

- A further step, to 32 bytes of payload, with the handshake in such pieces too.
- That step after any silence of the shortest packets, and a longer wait before going back. Connections were replaced after 1 or 2 KB, often by a relay's, which sends long packets.
- The same without relays, and with 0.6 s before a connection counts as silent. One then lived for 4 s, and carried 4 KB: TCP's window stays at a packet or two.

For the heartbeats no fix is possible in general, and none was tried. An authenticated datagram has 56 bytes before its first byte of content, and Ethernet carries packets of 46. A steady overload by those never leaves room for it.
And one that is heavy enough drops packets of any length for 2 s. The node then hears just what it would if its peers had died beside that traffic, which must be an error. Shorter heartbeats would only move the threshold.

**Test.** `faults.data_moves_in_an_overload_by_packets_of_100_bytes` and `faults.an_overload_by_packets_of_64_bytes_evicts_nobody`, which are expected to fail.

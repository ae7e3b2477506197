# An overload by tiny packets stops the data, or the heartbeats

**Showed.** An independent tester overloaded a link of 10 Mbit/s by a tenth, with packets of 100 bytes, and no sum completed. With 64 bytes, and half as much again as the link carries, a node was evicted.

**Cause.** A queue that is full, and limited in bytes, has room only for packets about as short as those that fill it. [Our shortest](congestion-taken-for-a-wrong-mtu.md) are longer.

**Not fixed.** Three prototypes for the data completed no sum of 32 KiB in 10 s, in eight jobs:

- A further step, to 32 bytes of payload, with the handshake in such pieces too.
- That step after any silence of the shortest packets, and a longer wait before going back. Connections were replaced after 1 or 2 KB, often by a relay's, which sends long packets.
- The same without relays, and with 0.6 s before a connection counts as silent. One then lived for 4 s, and carried 4 KB: TCP's window stays at a packet or two.

Two prototypes for the heartbeats sent a short twin after each probe and each reply. One twin had only the serial, and 65 bytes. The other had 58 bytes and no serial, so that an overtaken one counted as a sign of life.
These are the jobs that lost no rank, of six for each figure, on a link of 2 Mbit/s with a queue of 20 ms, and on busy cores:

| The other traffic | Watched for | Now | Twins of 65 bytes | Twins of 58 bytes |
|---|---|---|---|---|
| 64 bytes, 1.5 times what the link carries | 10 s | 0 | 3 | 5 |
| The same | 30 s | 0 | 0 | 0 |
| 64 bytes, 3 times | 10 s | 0 | 2 | 2 |
| 46 bytes, 1.5 times | 10 s | 0 | 0 | 1 |

No job completed a sum, whereas all did among packets of 1,500 bytes. Where the twins kept a node, it was evicted after 22 to 26 s, because no connection could be made.
So they only put the error off, and double the probes that wait in a paused rank's socket. Both were dropped. Twins of the replies alone saved 1 job of 8 for 5 s: the probes of a stalled connection cross the queue too.

No fix is possible in general. An authenticated datagram has 56 bytes before its first byte of content, and Ethernet carries packets of 46. A steady overload by those seldom leaves room for it.
And one that is heavy enough drops packets of any length for 2 s. The node then hears just what it would if its peers had died beside that traffic, which must be an error.

**Test.** `faults.data_moves_in_an_overload_by_packets_of_100_bytes` and `faults.an_overload_by_packets_of_64_bytes_evicts_nobody`, which are expected to fail.

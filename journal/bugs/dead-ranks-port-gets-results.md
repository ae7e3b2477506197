# Whoever bound a dead rank's port was sent results

**Found by** an independent tester (a model) of the transports.

**Cause.** The recovery's gossip carries short results, and still goes to the lost rank. Datagrams were signed, but not encrypted.

**Fix.** libsodium's ChaCha20-Poly1305, with the sender and the counter as the nonce. Counters begin at a random number. Packets are as long as before. TCP sends no frame before its handshake, also through a relay.

**Test.** `DatagramSeal.ShowsNothingOfItsPayloadEvenBesideThatOfARestartedSender`. `runtime.exit_after_free` read packets to choose which to drop, and now goes by the sending thread.

**Cost.** The wire changes, so the version is 0.2.0, and start-up refuses other releases. With the other fixes of that time, an 8-byte sum [takes 10 us longer on 4 nodes, and 25 us on 16](../what-the-fixes-cost.md#beside-0bf2be43). The cipher was not measured by itself.

# Damage that passed the link's CRC was returned as a sum

**Showed.** Over verbs, five bytes of a packet were changed by a multiple of the CRC's polynomial. Ranks returned `LC_OK` with a wrong sum.

**Cause.** Over `verbs`, `efa` and `cxi` we had no checksum of our own, and trusted the cards.

**Fix.** Every packet and write has [keyed checksums](strangers-write-believed.md) of 64 bits, on every provider. They cover its lengths too. Nothing is sent again yet, so damage is an error.
On verbs a damaged write cannot be told from a stranger's guess, so it is ignored, and the sender reports after 1.3 s that nothing gets through. Over the software providers the
error comes at once, unless a write's data or a packet's password, serial, sender or ticket was hit. That takes 20 s, as any dead path does there.

**Test.** `Provider.DeliversNoDamagedBody` in `tests/net/provider_test.cpp`, which failed before over verbs. `Believes.NoDamaged*` in `tests/net/seals_test.cpp` damage bodies, lengths, heads,
a write's data and packets, while other traffic goes on.

**Cost.** [The same](strangers-write-believed.md): a modelled step of `karsvik` takes 1,944 us in place of 1,606, and the wire format has changed.

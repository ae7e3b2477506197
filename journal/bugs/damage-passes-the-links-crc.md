# Damage that passed the link's CRC was returned as a sum

**Showed.** Over verbs, five bytes of a packet were changed by a multiple of the CRC's polynomial. Ranks returned `LC_OK` with a wrong sum.

**Cause.** Over `verbs`, `efa` and `cxi` we had no checksum of our own, and trusted the cards.

**Fix.** Every packet and write has [keyed checksums](strangers-write-believed.md) of 64 bits, on every provider. They cover its lengths too. Damage was at first an error, and [now costs only time](fabric-sent-nothing-again.md).

**Test.** `Provider.DeliversNoDamagedBody` in `tests/net/provider_test.cpp`, which failed before over verbs. `Believes.NoDamaged*` in `tests/net/seals_test.cpp` damage bodies, lengths, heads,
a write's data and packets, while other traffic goes on.

**Cost.** [The same](strangers-write-believed.md): a modelled step of `karsvik` takes 1,944 us in place of 1,606, and the wire format has changed.

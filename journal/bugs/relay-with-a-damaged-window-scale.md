# A relay did not check its own connection for a damaged window scale

**Showed.** By reading. [The same damage](../reconnecting.md#a-damaged-syn-ack) had made direct connections crawl for good, without an error. The test
confirms that such a relayed connection was taken into use.

**Cause.** The dialler compares window scales with the other end of its own connection. Nobody did for the relay's connection to the target.

**Fix.** The relay compares its scales with those in the target's challenge as it passes that on. If they disagree it hangs up, and the caller dials again.

**Test.** `Reconnect.ARelayRefusesItsOwnConnectionIfItsWindowScaleIsDamaged`.

**Cost.** None.

# A stranger's unfinished packets took all the receives

**Showed.** Over `tcp;ofi_rxm`, a stranger sent 300 packets of 20,000 bytes and then stopped. No packet of the job arrived after that. The same packets crashed
libfabric 1.17's `net;ofi_rxm`. Over verbs and `udp;ofi_rxd`, eight strangers did the first to a build with only four receives. With the real 128 we did not show it there:
the emulated machine did not open enough connections in time.

**Cause.** Any packet could take any posted receive, and keeps it until its sender has finished.

**Fix.** Over rxm and rxd, the job's packets carry a tag that is derived from its key, and its receives take no others. Another 64 receives take what has no tag, and drop it.

**Test.** `Provider.IgnoresPacketsThatAreTooLongAndNeverFinished` in `tests/net/provider_test.cpp`. Before, it hung over `tcp;ofi_rxm` and crashed over `net;ofi_rxm`.

**Cost.** Half a MiB more is locked, and the wire format has changed.

**What is left.** The provider keeps a packet whose tag is wrong, so a flood of those uses up memory. `net;ofi_rxm` now keeps those with no tag too, about 10 KiB each, since receives that dropped them
would bring its crash back. [So does verbs](verbs-crashes-as-a-connection-ends.md). `net` was not affected, and `efa` and `cxi` were not tried: they use no tag.

# A stranger's empty write was believed

**Showed.** Over verbs, a process that knew only a rank's port sent remote writes of no bytes. Stale memory was summed, and every rank returned
`LC_OK` with a wrong sum. Over `net` and `tcp;ofi_rxm` the same stranger failed the job.

**Cause.** A write of no bytes needs no memory key, and its 32 bits of data were taken to mean that a body had landed. By reading, there was more. Results
and receive buffers were used where they had landed, so a guessed memory key could change them after any check. A packet's password never changed, and
replays were not recognized.

**Fix.** Nothing is believed without its [seals](../../src/net/fabric/seals.hpp), on any provider.
- Every packet and write has a serial, which is accepted once. One keyed checksum covers its header and head, which name the grant, the length, the call
  and the piece. Another covers its body. A write's data only says where to look.
- Only slots are open to remote writes. A body is copied out of its slot, and **the copy** is verified, so a later write changes nothing.
  Writes straight into results (*windows*) and into offered places could not be made safe, and are gone. A long body comes one slot at a time.
- What is not sealed is ignored. If it was a peer's, its serial leaves a gap beyond which nothing is acknowledged, so the sender finds the path dead
  whatever other traffic there is. If its password or 64 bits of data show that it was the peer's, the error comes at once.

**Test.** `Provider.IgnoresAStranger` in `tests/net/provider_test.cpp`, which failed before over `verbs`, `tcp;ofi_rxm` and `net;ofi_rxm`.
`Believes.*` in `tests/net/seals_test.cpp` has made-up and guessed marks, replays, and writes to all open memory. With any one of five checks taken out, some of those failed.

**Cost.** Modelled, `karsvik` at 8,192 ranks takes **1,944 us a step in place of 1,606** (seed 231, 20 steps), and its 99th percentile 2,070 in place of 1,707. The fixed grid, on the same transport and with its old tuning, takes 1,797 in place of 1,609. The engines
now pay a checksum at each end (40 GB/s) and a copy at the receiver, and a result costs them as much as a contribution. That last figure is assumed: the engine's costs were not measured
again. Nothing was tuned to win this back.

The wire format has changed, so all ranks need the same version. A header has 72 bytes in place of 32, and every write has one. A body of over 95.5 KiB takes a round trip for each 95.5 KiB, in place of each
512 KiB. Slots are now private memory. When a node's 99 MiB of them are taken, each peer that offers a body gets one more.

**What is left.** A stranger who guesses a memory key and an address, and hits a slot between a write and its copy, causes [damage](damage-passes-the-links-crc.md). That [now costs only time](fabric-sent-nothing-again.md).
A second reading found that [a stranger could take all the receives](strangers-packets-take-the-receives.md). It also found that the model leaves out the
SipHashes of each message and a root's one checksum of its result, so the modelled cost is a little low.

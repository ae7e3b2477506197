# Halos, all-to-alls and saves never gave their memory back

**Found by** three independent testers (models): of the core, of a record of calls, and as a user.

**Showed.** Twelve idle communicators that had each made an all-to-all of 8 MiB a rank held 289 to 385 MiB of a node after 25 s, and 2 after sums.
A communicator that was freed while a halo of 256 MiB was arriving kept that for good.

**Cause.** The trimmer did not know the outboxes' pool, and a halo counted as no use. Nobody trimmed the blocks in which early parcels arrive, nor freed them once the process was idle.
A body that was being read when its communicator was freed went on to wait for a call that would never come, and kept the file mapped.

**Fix.** The pool is one of the communicator's, and an exchange's bytes count as a use. The engine trims its players' arenas with its own. A free drops the arrivals too.
On a single node the trimmer first brings the ledger up to date, since that lags behind halos.

**Test.** `Resources.IdleCommunicatorsGiveBackTheMemoryOfTheirAllToAlls` and `Resources.ACommunicatorThatIsFreedWhileABlockArrivesKeepsNothing`.

**Cost.** A communicator that takes turns with another faults its outboxes in again up to four times, as it does its sums' blocks.

# Whoever could reach PyTorch's store could read the job's data

**Showed.** In spite of `LATECOMER_SECRET`, another user rewrote the ranks' addresses in the store, and relayed their connections.

**Cause.** The check of the secret covered the settings, and not the records.

**Fix.** The key is made from the secret and the whole first round, to which each rank adds fresh bytes and in which it checks its own
record. Every later record is signed with its round and rank. This is above all the ways of starting. `latecomer run` on one machine makes a
secret if there is none. Whoever reaches a store of PyTorch's can still break a start, since it asks for no proof.

**Test.** `bootstrap.AlteredRecords.*` and `launch.Launcher.GivesAJobOnOneMachineASecretIfItHasNone`.

**Cost.** 8 more bytes from each rank in the first round and 20 in the last. A caller's allgather moves 216 bytes a rank, not 192.

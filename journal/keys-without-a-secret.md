# Keys that need no shared secret

**The problem.** A reader (a model) of `SECURITY.md` listed where default settings gave a key away, or let a result be changed.

| Where | Before | Now | Cost |
|---|---|---|---|
| PMI, PMIx or the caller's allgather, without a secret | The key was a hash of the first round | The ranks also agree on a key, by X25519 around a ring (`src/bootstrap/ring_key.hpp`) | One more round. A rank sends 80 bytes more, and makes three multiplications. None of it under our own launcher or rendezvous |
| `--hosts slurm`, to a host with another home | The secret went in the clear | It is sealed for a fresh key of that host's daemon | None. The seal by the home's secret, and its second message, are gone |
| `/proc/locks` | A ticket's offset was a hash of the name and the secret | The tickets' file has a random key of its own, which goes into that hash | One read |
| Frames over TCP | Plain checksums on the prefix and the head | A MAC on the prefix under a key for each stream, and a keyed digest of the head. Bodies had one already | To queue a frame with a head of 96 bytes took 70, 75 and 75 ns, and now 125, 132 and 113 (in turn, on a busy machine, the best of 200 batches each). The receiver does the same work |
| A slot's trailer | It had the digest of the plain text | That is XORed with a pad for the call and the row | One SipHash at each end, for short values over libfabric. Not timed |

**Options that lost** (reasoned).

| Option | Why not |
|---|---|
| Refuse to start without a secret | It stops every `mpirun` job without a shared home, and the advice to set the variable is what leaks it under Slurm |
| Use the home's secret under PMI | Likewise, and a first start would write to the home from thousands of ranks |
| Rank 0 seals the key for each rank | It makes 8,192 multiplications, and its record has room for six |
| A MAC over each body | Bodies have a keyed digest, which is made once for all receivers. It is enough to bind that to the stream |

Whoever can *rewrite* such an exchange can still join a job that has no secret. Nothing can tell that party from a rank.

**Not changed: one AES-GCM key for a rank's short calls.** libsodium advises about 350 GB for a key. That is where the chance of telling the stream from noise, about *n*²/2^129 for *n* blocks, reaches 2^-60.
A rank that gets 4 MB/s for a year has 2^43 blocks, and so 2^-43. Forgery does not grow with *n* in practice, no nonce repeats, and the same job's long vectors travel in the clear. A change of keys would put an epoch and a second key on the path of every short call.

**Tests.** `WatchedRecords`, `FrameStream.EndsAtASoundFrameOfAnotherJobOrAnotherStream`, `TrailersDoNotShowThatAShortValueRepeats`, `test_nor_to_hosts_with_another_home_or_none` and `test_the_locks_that_all_can_see_*`.
The last two were seen to fail before. No attacker was played on a real connection, and no cryptographer has read any of this.

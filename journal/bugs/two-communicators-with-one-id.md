# Two communicators had one id

**Found by** two independent testers (models), of the promises under faults and of the core.

**How it showed.** A program split, lost a rank, shrank and split again. The new part of colour 1 returned the old part's sum, or one that lacked
a rank, with `LC_OK`; or it failed with the old verdict, crashed or hung. And two threads that duplicated one communicator got copies whose sums
mixed. With a late rank, the parent failed with a mismatch instead.

**Causes.**

1. An id was `mix(parent, kind, mix(call, colour))`, which XORs two hashes of one form. The kind of a split is 1, so for colour 1 the parent and
   the call could be swapped. The world is 1 and a shrink adds 1, so both were small numbers.
2. A split was two collectives with nothing to keep them together, and its id came from the parent's count of calls, read between them.
3. Nothing noticed. The watchdog took the second registration for a repeat, and a rank believed any verdict with its id.

**Fix.**

- An id is SipHash of all its words (`base/fingerprint.hpp`), among them the number of the split's own request.
- A split queues both its collectives under one lock, and the second is held until the part is made. A lock for the whole split would have been
  shorter, but another thread's nonblocking call would then wait for other ranks, which can deadlock.
- The watchdog refuses an id that it watches or has archived, and the engine one that it serves.
- A verdict completes a call only if the node has acknowledged all that the verdict calls a success, and a small result has the call's size.
  Otherwise the call fails in doubt.

**The other hashes.**

| What | Was | Now |
|---|---|---|
| Ids of creates and stripes, a create's list, a job in `latecomer status` | Nested or chained `mix` | Fingerprints |
| An allgatherv's counts | 32 bits | [64](allgatherv-counts-with-one-hash.md) |
| A split's algorithm; the file behind an offered descriptor | 32 bits | 64 |
| A shrunk communicator | Its parent's id plus 1 | The same: a communicator is shrunk only once |
| A rejoined world | 1, under a new key and with a new watchdog and engine | The same |
| Halo balances, sites, nodes, switches | 64 bits of `mix`, with no two hashes of one form that could be swapped | The same |
| Names of jobs and stages, `lc_comm_id` | 64 bits of BLAKE2b | The same |
| The seals of the shim's slots | 31 bits for each block | The same: they only help to tell an erroneous MPI program |
| Python's labels of types that the library lacks | 42 bits of SHA-256 | The same |

**Tests.** `runtime.families*` (seeded families of splits, creates and shrinks, with colours from 0), `runtime.family_with_a_death`,
`runtime.split_order*`, `Watchdog.RefusesAnIdThatIsInUseOrRemembered` and `Watchdog.AVerdictGivesNoSuccessWithoutItsResult`.

**Cost.** Ids and the start-up's cards differ from the last release's. A split exchanges 32 bytes a rank, where it took 20.

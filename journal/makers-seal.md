# Whoever makes bytes seals them

**Decision.** A job has one key for [the hash of bodies](keyed-hash.md), on both transports and the detour, and every rank holds it. The rank that writes a payload hashes it.
An engine only joins the parts of a halo message. It still packs.

By itself this takes the modelled `karsvik` step from 3,310 to 3,135 us. **No real step became measurably quicker,** on the five busy cores that we had.

## The problem

Over libfabric an engine hashed all that it sent, out of the cache of the core that had written it. That cost it as much as a copy (`send_contribution_copies` 1.02, `send_halo_copies` 1.01), while other ranks waited.
Ranks hashed only over TCP, because the fabric's checksum had a seed that only its transport knew. Even there they left out sums ahead and halos. The detour hashed each body once more, without the seed.

## The changes

| | commit | |
|---|---|---|
| A | 5bbc0992 | One key. Ranks seal final folds, sums and staged inputs on any transport. This also puts the keyed hash in the place of XXH3. |
| B | 85a8d2ff | They seal the early folds that may go ahead, and sample what they seal for zeros. |
| C | 638001b7 | They hash their halo blocks. |

Each process derives the key from the job's, so a rejoin makes a new one and a shrink keeps it. It is in no shared file.

## Measured

On a virtual EPYC (family 26), while builds and tests ran on its other cores. The four builds took turns. Each figure is the median of five runs, with their range, in us. Every answer was right.

`benchmarks/rig/engine_costs.py -v --nodes 32 --steps 6`, with three cores for the node and two for its peers:

| in a step | before (8023a218) | A | A, B | A, B, C |
|---|--:|--:|--:|--:|
| engines hash contributions | 267 (238 to 321) | 0 | 0 | 0 |
| engines hash halos | 14 (8 to 15) | 17 (16 to 18) | 18 (13 to 21) | 0 |
| ranks seal | 0 | 175 (167 to 215) | 178 (168 to 197) | 177 (162 to 207) |
| all the engines' work | 3,682 (3,141 to 4,754) | 4,155 (3,396 to 4,804) | 4,156 (3,448 to 4,689) | 3,374 (3,055 to 3,854) |

A seal costs a rank 0.26 copies (0.25 to 0.29). The last row's noise is larger than the gain.

`latecomer bench`, exposed time, 2 nodes of 2 ranks, 200 steps at `--time-scale 5`:

| | before | A | A, B | A, B, C |
|---|--:|--:|--:|--:|
| TCP, `calm` | 2,801 (2,371 to 4,108) | 3,902 (2,441 to 4,959) | 2,692 (2,450 to 4,938) | 2,403 (2,098 to 4,233) |
| TCP, `one-late` | 1,736 (1,611 to 1,968) | 1,727 (1,689 to 2,116) | 1,929 (1,597 to 2,093) | 1,920 (1,357 to 2,046) |
| `libfabric:net`, `calm` | 4,071 (3,285 to 4,351) | 3,970 (2,711 to 4,080) | 4,188 (4,073 to 4,499) | 4,203 (3,695 to 4,621) |
| `libfabric:net`, `one-late` | 2,780 (2,612 to 3,077) | 2,810 (2,627 to 3,319) | 2,804 (2,426 to 3,160) | 2,847 (2,097 to 3,056) |

**B's gain was not seen.** No sum went ahead from the rig's node of three ranks. On `diffuse`, B raised its ranks' sealing from 174 to 362 us (three runs), for early folds that were never sent.
They spend that while they wait for a late rank, and cannot know whether the link will be idle.

**A node of one rank has nobody to hand work to, and may have lost a little.** `calm`:

| | before | A, B, C |
|---|--:|--:|
| TCP, 4 nodes | 3,866 (3,493 to 4,212) | 4,238 (4,014 to 5,350) |
| `libfabric:net`, 4 nodes | 6,122 (5,824 to 6,809) | 6,318 (6,195 to 7,575) |
| TCP, 12 nodes on 5 cores | 17,910 (17,052 to 19,242) | 17,655 (17,548 to 19,746) |
| `libfabric:net`, the same | 31,906 (29,326 to 34,853) | 30,764 (30,436 to 35,782) |

The rig's own step, which waits for 32 such ranks on two cores, went from 1,028 to 1,189, and in a second series from 1,072 to 1,173.
One profile of each gave the keyed hash 4.0% of the samples over TCP, where XXH3 had 2.8%, and 2.3% against 2.2% over libfabric. That explains one percent at most, and we did not find the rest.
All this is from before e7ffae42, which changed the hash's loop. It should be measured again on a quiet machine.

## Modelled

`karsvik` on `machines/karsvik.toml`, 8,192 ranks, one seed, 7 steps, rows of 8 and pieces of 32 KiB. We edited the default table of costs.

| | us |
|---|--:|
| as it was | 3,310 |
| A and B: `send_contribution_copies` 0, `rank_seal_copies` 0.256 | 3,130 |
| and C: `send_halo_copies` 0 | 3,135 |

So C gains nothing yet. The main engine sends the halos, and the stripes' engines are the limit.

## Halo bundles

A halo message has up to eight blocks from several ranks, each on a cache line. Which blocks those are depends on who has come when the engine sends. We built only the last of these:

| Option | |
|---|---|
| The last writer hashes the whole bundle. | No rank knows that it is the last, and it would read other cores' bytes just as the engine did. |
| Each writer continues its predecessor's state. | Ranks that come together write at the same time. |
| Blocks start on multiples of 2 KiB, the hash's stretch. | One part would fit anywhere, for 1 KiB more on the wire with each block. |
| **Each writer makes a part for two offsets:** zero, and its place in the bundle. | That covers a bundle that is sent from its start, and a late rank's block alone. The second pass is out of its own cache, and is not needed if sizes are multiples of 2 KiB. |

The engine reads a block for which neither part fits, so a wrong guess costs only time.

We first kept the parts in the rank's halo table. But a part is the hash's value before SipHash, and tells of the key. That memory is used again, and could have become the padding between
two blocks of a later message. Parts have had blocks of their own since 2be6d91d. This was found by reading, and has no test.

## What is left to the engine

- **Packing.** A maker would need room for a second form of each payload, and the engine's way would have to stay for what it passes on over a slow link. Dense data on a fast link is never packed. We neither built nor measured it.
- **A body of over 95 KiB, over libfabric.** Each of its writes has a seal of its own, so the engine hashes it once, where it did twice.
- Short bodies and blocks, and a piece that was staged just before its sum went ahead.

## Tests

`tests/sealing/makers_seal_test.cpp` counts the long bodies that engines hash. Over libfabric all five of its cases fail before A, and the three MD steps fail until C.
`halo_digests_test.cpp` compares every run of blocks with the digest of the whole message.

# Costs for bytes, and for the ranks

**Decision.** One command measures messages, bytes and the ranks' work apart, and its table is the simulator's default. Messages are charged as measured, and bytes against memcpy.
The modelled `karsvik` step is then **3,347 us**, and the tuned fixed grid's 2,347. The library is no quicker than it was: this is the figure that a rebuilt data path must be compared with.

## The problem

- The default table predated checksums and stripes, and gave 1,952 us. The one honest table gave 4,022, and had been edited by hand.
- The script's costs of messages included the checksum and the copy, which the simulator added again.
- A table had no cost for a byte, so long pieces looked cheap, and slow engines were mixed with `karsvik.toml`'s fast ranks.
- Only engines were timed. Work that moved to the ranks would have left the bill.
- [The script hung.](bugs/the-rig-spun-at-top-priority.md)

## Options

| | |
|---|---|
| Fit a cost for a byte from runs with two sizes of piece | Not built. It doubles the runs, their difference is noisier than either, and it sees no rank. |
| Microbenchmarks of each pass | Not built. They would not show who does the work, or that it is done at all. |
| A timer around each tile that is verified | Not built. The copy would take the cache misses, which the kernels' model charges to the sum as well. |
| **Timers around whole passes, folds and sums in the running job** | Chosen. A fused check shows in the sum's factor. Without the rig, a timer is two tests of a null pointer. |

The reference is a memcpy of 32 KiB out of cache, by the same thread just after its work. It ran at 5.3 to 7.6 GB/s, beside 255 busy peers in a virtual machine.
So `karsvik.toml`'s 14 GB/s makes bytes 2.7 times cheaper than they were on the rig, while messages keep the loaded machine's full cost.
As a check, folds came to 1.03 times what the kernels' model gives, which was fitted on another processor. Sums came to 1.84.

## Measured

A virtual EPYC with 32 cores and nothing else on it, but other tenants on its host. Three runs, of which one had slow peers. `machines/costs/engine.toml` has their means and ranges.
An end of a message costs 6.8 us besides its bytes (5.3 to 7.5). Hashing a contribution costs 1.02 copies, and taking one out of its slot 1.39, or a result 0.92.
A rank's call costs 5.5 us, and claiming and publishing a piece of work 2.1, where the model had 0.2 to 1.4 and 0.4.

## Modelled

`karsvik`, 8,192 ranks, library buffers, seed 231, ten steps after eight. The code is the same in every row.

| Table | us |
|---|--:|
| The former default, `engine-b09f205.toml` | 1,952 |
| `engine-epyc.toml`, from an older processor. The released simulator gave the same. | 4,022 |
| The new one, with ranks charged as before | 3,192 |
| **The new one** | **3,338** |
| What if ranks sealed for 0.35 copies and took for 1.15, as a prototype did, and verifying added nothing to a sum | 2,765 |
| What if the engines then cost nothing | 1,618 |

So 1,500 us needs cheaper work on the ranks too, and cheap messages will gain more than moving the bytes. [The other cases](../docs/performance.md#modelled-8192-ranks-at-200-gbs) are all alike, as the engines limit them.
The fixed grid takes 2,853 us in our pieces of 32 KiB, and 2,365 in pieces of 64, the longest that were tried.

## What went wrong

- **One interrupted turn made halos' bytes cost nothing,** which the simulator reads as "ranks do this". Outliers are dropped before the fit, and who touches the bytes is fitted from counts of bytes, which have no noise.
- **The peers could not keep up** with a clock 200 times slow: steps took 2,100 to 3,400 us of it. At 400 they take about 1,350. The costs hardly changed.
- **Events that come together trade their costs between runs.** An entry read 4.8 us in one run and 0 in the next. Medians of each would lose part of the total, so the table has means.

## Still not charged

- Copies to and from private buffers cost one memcpy, unmeasured. Early folds and a late rank's copies share the folds' factor.
- A write over verbs is two operations of the card. `engine-epyc.toml` added 0.25 us for that by hand, and this table does not.
- A root's checksum, a thread's wait for a core, PCIe, and collisions on the spines.

## The figures that these replace

At 515997af, with the former default table. They were out of date once payloads had checksums.

| who is late | agreed | local | fixed | fixed, but exact and agreed |
|---|--:|--:|--:|--:|
| one rank, among bursts of other traffic | 1,607 | 1,474 | 1,609 | 1,751 |
| one rank, another in each step | 1,521 | 1,430 | 1,593 | 1,732 |
| nobody | 1,426 | 1,353 | 1,290 | 1,414 |
| always the same rank | 1,503 | 1,422 | 1,601 | 1,733 |
| eight ranks | 1,537 | 1,428 | 1,560 | 1,688 |
| a whole node | 1,926 | 1,856 | 1,946 | 2,118 |
| every rank a little | 1,804 | 1,729 | 1,669 | 1,801 |

# Recovery in jobs of up to a million ranks

**The problem.** Jobs stopped at 229,376 ranks, because a datagram had to hold two bitmaps of all ranks: the roll and the blamed. `sim --fault` was quadratic, at about a byte for each
pair of ranks, and its guard was linear: a run of 229,376 ranks had 38 GiB when it was stopped, where 11 were reckoned.

## Options

| Option | Outcome |
|---|---|
| Count the bitmaps in the guard | Done first (35736bd8). It refuses such runs, and makes none possible. |
| Keep sets as runs | Taken, but not enough, by reasoning; it was not measured alone. After *t* rounds a node has heard from those at any sum of *t* powers of two, which is scattered over the whole ring. |
| Keep only the longest runs | Not built. With more losses than runs, healthy ranks are blamed. |
| Pass on a window that grows with time | Not built. Nodes answer several rounds apart, so the early ones' windows outrun what they know. |
| Pass on the nearest runs until they stop changing, and then all | Taken, above 1,024 nodes. Stretches of radius *r* from a node's links join into one of up to 4*r* + 2, which is as quick as flooding. |

The roll counts ranks node by node, or ranks that are dealt in turn would make every stretch many runs. The simulator's boards now cost only the pages that are written.

Not every set of a million ranks fits a datagram. Above 229,376 ranks a roll is cut when it has 10,000 runs, and one of over 4,096 gives no verdict, since it may lack healthy ranks.

## Modelled figures

`karsvik.toml`, no vector or halo, whole nodes killed. One run each, on one thread of a busy machine. Every run blamed as many ranks as were killed.

| Ranks | Lost nodes | Code | CPU, s | GiB | Last error, ms |
|--:|--:|---|--:|--:|--:|
| 16,384 | 1 | bitmaps | 33.7 | 0.99 | 886 |
| 16,384 | 1 | excerpts of 7 runs | 16.8 | 0.81 | 888 |
| 16,384 | 1 | of 3, as chosen | 14.9 | 0.80 | 886 |
| 65,536 | 1 | bitmaps, at c2d6a585 on a slower machine | 638 | 6.4 | 910 |
| 65,536 | 1 | of 3 | 61 | 3.1 | 912 |
| 16,384 | 12 | bitmaps | 85 | 1.07 | 1,147 |
| 16,384 | 12 | of 3 | 45 | 0.90 | 1,147 |
| 65,536 | 12 | of 3 | 212 | 3.9 | 1,144 |
| 262,144 | 33, and a rank | of 3, on six threads | 1,245 | 16.6 | 1,137 |

`fault_sim --nodes 1100 --ranks-per-node 2 --seeds 24` passed.

**What failed.** A run of 1,048,576 ranks on 16 threads was given 330 s, and did not end in that time. It had 55 GiB by then. The guess of 1,200 s of CPU was wrong: it had used 2,994.
So at that size only the encoding and the cut are tested. With a vector it would not fit 64 GiB: each rank's watchdog takes about 48 KiB.

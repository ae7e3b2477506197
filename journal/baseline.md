# The baseline

**Decision.** Later versions are measured against 926eb2f, the first commit that does the whole step. This page has its times.

`926eb2f` (tag `baseline`) is the first commit that does the main job from start to finish: halo,
8 bytes and 4 MiB in flight together, on real processes, exact and agreed. It has pieces of 128 KiB
everywhere, no online choices and no pacing. Later versions are measured against it.

## On real machines

32 two-core virtual machines, two ranks each, tunnelled TCP with a round trip of 1 to 2 ms. 5 ms of
compute, 40 steps, every answer checked and right. Speeds vary from run to run, and one stalled path can
make a step take ten times the median.

| workload | exposed ms, three runs | median step ms | p99 step ms |
|---|---|---|---|
| nobody late | 70.0, 58.2, 57.4 | 52.0, 56.0, 52.4 | 707, 214, 130 |
| one rank 50 ms late | 37.1, 48.2, 36.7 | 79.2, 82.3, 82.7 | 340, 463, 222 |

    latecomer workload one-late W --ranks 64 --ranks-per-node 2 --steps 40 --compute-us 5000 --late-us 50000 --seed 11
    latecomer run -n 2 --node I --nodes 32 --rendezvous HOST:PORT -- latecomer bench W --json

## On one node

Measured a little later (`31dc1a8`, with the same code within a node) on a quiet 32-core virtual
machine. 16 ranks, mean us after the last arrival, range of six runs, MPIs at their defaults:

| | library buffers | private buffers | better MPI |
|---|--:|--:|--:|
| 4 MiB, no skew | 1,576 - 1,670 | 4,430 - 4,703 | 6,470 - 7,257 |
| 4 MiB, one rank late | 264 - 298 | 2,363 - 2,767 | 5,037 - 5,613 |
| 8 bytes (median) | 4.7 - 5.0 | 4.5 - 4.9 | 5.3 - 6.2 |

## Modelled

The simulator came a few commits later (`02f0883`). With the baseline's plan and the prototype's kernel
costs it gave 2,224 us for a one-late step on `karsvik.toml`, against 1,687 for the fixed grid.

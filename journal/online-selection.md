# Choosing the plan online

## The problem

The best piece is 16 KiB on the modelled fabric, where 128 KiB costs 750 us a step. On a tunnel, where a
message takes about 100 us of somebody's core, it is several times larger. One default must suit both.

## Options

1. **Estimate message cost, bandwidth and latency, and solve a model.** It would settle in one move. But
   on the tunnel most of a message's cost is spent in another process, where the engine cannot see it, and
   in the simulator the optimum turned out to hang on core time and on the tail, which our closed form
   missed by a factor of three (46 KiB against 16). Worked through on paper, not built.
2. **Time whole steps, as STAR-MPI does.** Lateness is larger than the differences to be found.
3. **Time the operation from the last arrival, and search** (kept). Message cost, bandwidth and queue
   delay all show in that time, and lateness does not.

## How it is measured with no common clock

Each report says how long ago its latest rank arrived. Leaders keep the smallest age and let it grow while
they wait. The first witness's figure comes back on the commit, so every node gets the same samples in the
same order, runs the same search, and needs no further message. The time that reports spend on the wire is
left out; it is the same for every plan.

A choice takes effect 16 operations later, the first that no rank can have entered yet. That is five or six
steps of the main job, and it is most of the settling time. A shorter delay would need a rank to wait for the
commit of its last vector but one, which would stall programs with many vectors in flight.

## Judging under noise

The first rule wanted three samples of each shape, and a rival's median below the favourite's lower
quartile. One `diffuse` seed then averaged 1,854 us where another gave 1,634. Its trace: a flaw in delegation
([large-vectors](large-vectors.md)) made times jump by 70 us at random, pieces of 64 KiB drew 639, 638 and 710,
and won. They went on to average 730, but the old favourite's samples were never renewed and the
margin now worked against it. On real tunnels the same rule often rested on small pieces.

Now (d397c4d) the noise is measured, between successive samples of one shape. Shapes are compared by the mean of
their lower half, since disturbances only add. Half a standard error is enough to take over, which is cheap
to undo; it takes two to be dropped, and that verdict is made afresh with every sample. Synthetic networks,
300 jobs each; percent above the best plan's time in steps 10-210 / 50-70, and jobs that end within 6% of it:

| | quiet, like the fabric | like the tunnel \* | the same, and the row matters |
|---|--:|--:|--:|
| the first rule | 1.8 / 0.0, 100% | 4.7 / 3.1, 86% | 11.7 / 10.5, 56% |
| one standard error to win, and verdicts are final | 0.6 / 0.0, 100% | 3.9 / 2.4, 92% | 7.9 / 6.0, 71% |
| verdicts reopen | | 3.2 / 1.8, 96% | 7.2 / 6.2, 78% |
| **and half an error to win; after seven samples, the better** | 0.6 / 0.0, 100% | 2.8 / 1.7, 96% | 6.6 / 5.6, 82% |

\* One-sided noise of 12%, a drift of 15%, and a stall of 3 to 8 times in every 30 steps.

Once no rival is left the search rests, until the favourite's time changes by 40%, or for 4,096 operations.
`tests/protocol/selector_test.cpp` checks settling within 50 steps, at first and after a change of regime, and
calm under noise. In the noisiest column the search is usually still going at step 50. Steps of two doublings
were not built: on the fabric one try at 128 KiB costs 750 us.

Bursts make samples vary by more than neighbouring plans differ. One `karsvik` seed of six ended on rows of 8, which cost 10 us, and one `bursts`
seed of three on the plan that it started with, which cost about 30. The search does not come back for 4,096 operations.

**Known weakness.** A vector of several operations gives samples that are mostly the wait for its earlier
operations, so they look like noise. Judging it by its first operation alone, or by its last, was better for
some lengths and worse for others, by up to 2.5% of the step, and neither was kept.

## What is not searched

- **The commit's radix.** The measurement leaves out the wire, which is what the radix trades against.
  16 was best or equal wherever we tried.
- **Small or large schedule.** The limit is what a verdict can carry. Just above it the grid is a tree of
  one piece.
- **Whether to use stand-ins and delegates.** Each node decides that in every operation, from what it sees.
- **Patience** is the round trip of the last node to report, which also rides on the commit.

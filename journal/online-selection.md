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

## Not oscillating

A rival must beat the favourite's lower quartile, so the margin grows with the noise. Then the search rests
until the favourite's time changes by 40%, or for 4,096 operations. `tests/protocol/selector_test.cpp`
checks settling within 50 steps, at first and after a change of regime, and calm under 15% noise.

## What is not searched

- **The commit's radix.** The measurement leaves out the wire, which is what the radix trades against.
  16 was best or equal wherever we tried.
- **Small or large schedule.** The limit is what a verdict can carry. Just above it the grid is a tree of
  one piece.
- **Whether to use stand-ins and delegates.** Each node decides that in every operation, from what it sees.
- **Patience** is the round trip of the last node to report, which also rides on the commit.

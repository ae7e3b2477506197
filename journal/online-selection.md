# Choosing the plan online

**Decision, since overturned by [a rule](plan-rule.md).** The library timed its own calls from the last arrival, and searched for the best piece size and row length by hill climbing.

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

## Judging under noise: the first search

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

Once no rival was left that search rested, until the favourite's time changed by 40%, or for 4,096 operations. Steps of two doublings were not
built: on the fabric one try at 128 KiB costs 750 us.

## Why it could not be trusted

With nobody late on 32 real two-core machines it left 56 ms exposed, where a forced, unpaced plan left 45. Those two runs differ in the plan, the
trials and the pacing. We blamed the pacing first, since older real runs had shown 48 to 109 ms paced against 46 unpaced. But those came from a
version that still asked for grants in its own queues, and the later records (`speed-32-again.jsonl`) cannot tell paced from unpaced.

So we built the thing: 32 namespaces on a quiet 32-core virtual machine, one core each, joined by a throwaway tunnel in user space that burns 35 us a
packet and 0.8 ns a byte at each end. Real exposed ms, private buffers, agreed, 20 steps after 10 of warm-up, three alternated runs:

| | nobody late | one rank 64 ms late |
|---|---|---|
| 2c9c718, its own choice | 70.1, 70.5, 67.3 | 47.1, 47.3, 44.8 |
| the same, unpaced | 70.0, 69.9, 73.1 | |
| 2c9c718, forced to 128 KiB and rows of 32 | 61.8, 59.1, 61.0 | |
| the same, unpaced | 61.9, 58.8, 60.1 | |
| the new search | 64.2, 60.0, 61.3 | 41.0, 38.7, 40.4 |
| the same code, forced: 128 KiB, rows of 32 | 63.7, 62.1, 64.0 | |
| 128 KiB, rows of 16 | 63.6, 60.4, 62.3 | 40.0, 39.7, 40.1 |
| 128 KiB, rows of 8 | 59.6, 59.4, 63.2 | 41.8, 40.0, 41.9 |
| 256 KiB (64 with a late rank), rows of 16 | 62.1, 58.8, 59.8 | 40.3, 40.2, 40.5 |

**Here pacing was innocent:** not one grant was asked for, and this tunnel shows no backlog to limit. The plan that the old search started from was within
3% of the best. **The whole 14% was the search itself:** while any rival was open, the favourite got only one call in four or five, and in noise it
wandered. (The last column also gains from late ranks joining at the root.) This tunnel lacks the real machines' freezes, and their uneven paths. On them, the new search was then level with the best forced plan,
but pacing did cost 10%, and now stands aside ([pacing](pacing.md#tunnels)).

Two more faults showed in the model. A long vector was timed operation by operation, and each sample was mostly the wait for the operations before
it: at 64 MiB the search walked off to pieces of 4 KiB and **a step 3.6 times too long.** And under bursts it compared samples taken many steps apart.

## The second search

1. **Start well.** A formula could not find the optimum, but a rule of thumb gets within one step of it. We ran some 350 forced plans on four modelled
   machines and five sizes. The best piece for 4 MiB was 16 KiB on the fabric (round trip 5 us), 16 to 32 on 10 Gb/s TCP (85 us), and 64 to 256 on
   tunnels (500 us). It fell with about the fourth root of the vector. Rows of 16 were seldom best by much or worst by much, and have both 8 and 32 as
   neighbours. With under 32 pieces, 8 was better. The rule applies to sizes that have not been seen yet, too.
2. **Time whole calls.** A call keeps the shape of its first operation, and its last one reports the time since the last arrival at the first.
3. **Compare neighbours in time.** A trial is one call between two of the favourite's, at uneven intervals. Drift and changes of regime drop out.
4. **Expect a rival to be worse,** by 5 give or take 10%, and let samples overturn that as far as the noise allows. Outliers are pulled in, not dropped:
   the mean of the lower half, which we used before, cannot see that one plan suffers more from bursts than another.
5. **Pay for trials from a budget** of 1.5% of each call. A rival that does well costs nothing, so climbing stays fast. In noise part of the budget is
   held back, since a short run ends before such trials pay: that took a synthetic tunnel's loss in steps 10 to 30 from 4.2 to 3.1%.
6. **Dismiss, do not rest.** A loser comes back after a time that grows with what it cost and doubles with each loss, or at once if the favourite's
   time moves by a fifth. In a quiet network that costs 0.1% over 3,000 steps.

Modelled, one seed, percent by which the mean step exceeds that of the best forced plan, trials included; after 10 steps of warm-up / after 50:

| | the first search | the second |
|---|--:|--:|
| 32 tunnelled machines, nobody late | 9.4 / 4.7 | 2.9 / 5.1 |
| the same, 1 MB | 13.4 / -5.5 | 0.5 / -1.2 |
| 32 two-core machines, nobody late | 7.5 / 0.1 | 1.1 / 0.4 |
| the same, one late (the best plan is three steps from the start) | 3.3 / -3.0 | 5.2 / -0.8 |
| fabric, 512 ranks, `one-late` | 1.2 / 0.0 | 0.4 / 0.2 |
| `bursts`, eight times as frequent | 3.8 / 1.3 | 2.0 / 0.1 |
| 256 ranks, `karsvik`, 64 MiB | 27.6 / 263 | 7.9 / 3.8 |
| the three LAMMPS traces, 1,024 ranks (in exposed time) | 23 to 36 / 0.5 at most | 1 to 4 / 0.4 at most |

A negative figure means a better plan than any that we had forced. On the tunnels single runs differ by about 3%, so the last version was run on three
new seeds each, with the schedule as it was by then. Percent of the mean step, and in brackets of the exposed time:

| | after 10 steps | after 50 |
|---|--:|--:|
| tunnelled, nobody late | 3.1 (3.3) | 1.8 (1.9) |
| one late | 1.6 (5.6) | 2.0 (7.0) |
| one late, local completion | 1.9 (6.4) | 0.0 (-0.2) |
| `same-late`, local | 1.5 (5.0) | 2.4 (8.3) |
| fabric, frequent `bursts` | 2.4 (4.9) | 1.8 (3.6) |
| `karsvik`, agreed | 0.9 (3.7) | 0.7 (2.8) |
| `karsvik`, local | 2.3 (11.2) | 1.5 (7.5) |
| `same-late`, local | 1.4 (9.0) | 1.2 (7.9) |
| `owned` data | 2.0 (6.1) | 0.7 (2.0) |
| `one-late` that turns into `bursts` at step 60, over 140 steps | 0.9 (2.5) | 1.0 (2.8) |
| `karsvik`, 16 MiB | 4.7 (7.9) | 1.2 (2.1) |
| `karsvik`, 64 MiB | 5.0 (7.5) | 0.0 (-0.1) |

**Wrong guesses on the way.** The first round trips are measured behind late ranks and cold paths, and once sent a fabric to pieces of 128 KiB; the rule
now waits for four. Three calls that agreed by luck made the network look quiet, so that one trial between two bursts won; few samples now count for more
noise, and a single trial must win by three deviations. A trial that came in after the favourite had changed was thrown away although it was the best of all;
it now joins the rivals.

**What is left.** Where calls vary by 15% and plans differ by 4, fifty calls cannot tell them apart, whatever the statistic: the start decides. With local
completion the selector still minimises the time until the *last* node has the result, while the program gains from the typical node, or from a
straggler's own. That is probably much of the 7 to 8% of exposed time in the local rows. On a calm fabric the trials of the first 60 steps cost 0.8% of the step (1,168 against 1,159 us at 2,048 ranks), and the
try at half the piece size is the run's slowest step. The first 20 operations of a communicator run on the default plan.

## What is not searched

- **The commit's radix.** The measurement leaves out the wire, which is what the radix trades against.
  16 was best or equal wherever we tried.
- **Small or large schedule.** The limit is what a verdict can carry. Just above it the grid is a tree of
  one piece.
- **Whether to use stand-ins and delegates.** Each node decides that in every operation, from what it sees.
- **Patience** is the round trip of the last node to report, which also rides on the commit.

# Who should verify what has landed?

Over libfabric a long body lands in a slot, and must be copied out and hashed before anybody uses it. Engines did that, at 0.9 to 1.9 copies for each byte,
while the node's other cores waited. **Waiting ranks do it instead.**

All figures are from eight cores of a virtual EPYC whose load average was about 65, so only large differences mean anything.

## The design

- **A take is one cache line** in a ring of 64, which says both that it is posted and that it is finished. Ranks claim with one compare-and-swap. The task queue would have moved four lines
  for each. On the rig, a rank's mean cost to claim and publish any work was 1.2 to 1.5 us, where the table had 2.1 from another run. We did not build takes as tasks to compare.
- **Each engine has two rings.** What other nodes wait for comes before sums. Halos and results that stay come after sums, and before folds. We did not try other orders then; [folds now come first](what-the-schedule-costs.md#where-the-cores-are-the-limit).
- **A take is never taken back.** A paused rank holds its place in the ring. When the ring has come round, the engine takes new bodies by itself.
  A frozen communicator gives its slots up at once, since ranks only read them, and keeps the places.
- **Slots lie at the end of the file that holds a process's library buffers.** A file of their own would cost each rank a descriptor for every local rank, and a field at start-up.
  The price is that under a tight `ulimit -f` or `-v` slots stay private, and engines verify.
- **The engine takes** if no rank but its own driver is awake, if ranks share cores, on a node of one rank, or if no take has finished for 200 us. A body that finds ranks asleep wakes them, once a millisecond at most.
  Neither time was tuned.
- **The simulator runs the same `LandedBodies` and rings.** Before, a table in which engines had taken a few percent of the bytes would have charged ranks nothing.
  It still frees a slot when its body lands.

## What it gains

*Modelled:* `karsvik.toml`, 1,024 ranks, seed 77, 6 steps after 6. Each table is from one short run of the rig, of 32 nodes and 6 steps.

| us | `karsvik` | `calm` | ranks' takes, sums and claims in a step, on the rig |
|---|--:|--:|--:|
| engines take (`--disable rank-takes`) | 3,286 | 3,211 | |
| ranks take everything | 2,743 | 2,644 | 4,192 |
| and verify addends inside their sums, with the table of that code | 2,865 | 2,709 | 2,973 |
| the same with the second row's table, so that verifying them is free | 2,806 | 2,662 | |

*Measured:* `latecomer bench`, nobody late, over loopback. The median step in us, as the median and range of 11 runs in turn, or of 3 where marked.

| transport, nodes x ranks | engines take | ranks take |
|---|--:|--:|
| libfabric's `net`, 2 x 4 | 4,937 (4,427 to 6,234) | 4,739 (3,714 to 5,698) |
| 4 x 2 | 6,672 (6,097 to 7,039) | 5,958 (5,649 to 6,497) |
| 8 x 1, 3 runs | 10,148 (9,041 to 10,421) | 9,399 (8,763 to 11,174) |
| 4 x 4, on shared cores, 3 runs | 8,667 (8,505 to 8,692) | 8,677 (8,176 to 8,678) |
| TCP, 2 x 4 | 2,645 (2,410 to 3,477) | 2,616 (2,379 to 3,437) |
| 4 x 2, 3 runs | 4,156 (4,045 to 4,255) | 4,052 (3,949 to 4,736) |
| 8 x 1 | 6,189 (5,818 to 7,292) | 6,189 (5,639 to 6,873) |
| 4 x 4, on shared cores | 7,327 (6,662 to 8,127) | 7,660 (6,671 to 8,807) |

Only the first two rows have any takes. In the rest, a waiting rank merely looks at two empty rings. The last row is 4.5% slower, and was 2.9% slower in 3 earlier runs.
That is within the noise, but a loss of 3% is not ruled out. An earlier 3 runs of the first two rows gave gains of 15% and none.

## Addends inside their sums

**This lost, and was removed with [its kernels](verified-sums.md). 88fe0e1f has both.**
The protocol is given a contribution as it lands, marked as unverified, and the sum reads it from its slot. If a digest is wrong, the sum is parked until verified copies are there.
An addend that is to be passed on, or has waited 200 us, gets a take.

We expected a shorter step. It saves the ranks 1,200 us of work, but the modelled step is no shorter. We suppose that engines still limit it, at 4 to 7 us for each end of a message.
Three runs of `bench` gave 4,620 us against 5,051 on 2 x 4, and 6,208 against 5,918 on 4 x 2.

A quiet machine decided it. Each of three runs in turn measured a table, with which `karsvik` was modelled (seed 231, 4 steps after 8).

| | takes alone (5fd830d1) | inside the sums |
|---|--:|--:|
| modelled step, us | 2,519; 2,415; 2,197 | 2,546; 2,645; 2,504 |
| the ranks' work in a step on the rig, us | 14,370; 13,660; 12,100 | 12,870; 12,890; 12,290 |
| `rank_sum_factor` | 1.89; 1.69; 1.51 | 2.58; 2.82; 2.53 |

The model has one factor for all sums, so it also charges verifying to a late piece's sum, whose other addends were taken long before. That may be unfair to this design.
Measure it again once messages are cheap, with a cost for each landed addend.

## Wrong guesses

- We feared that a result which is only passed on could land after its operation had committed. Only allreduces have substitutes, and every node awaits all their pieces.
- The first test demanded a step in which engines verified nothing. Under ThreadSanitizer it never found one. It asks for two thirds by ranks, and has engines yield.

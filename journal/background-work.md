# Work in the background: what local completion costs

**Decision.** With local completion the engine's thread must win a core from a computing rank, so it asks for short time slices. The benchmark gained a kind of compute, a fixed amount of work, that cannot hide that cost.

With [local completion](local-completion.md) a node still sends, and takes part in the agreement, while its ranks compute. All of that needs a core, and
usually every core has a rank. We expected this to be the bottleneck. It was one, but not where we looked first.

## A benchmark that cannot hide it

The benchmark's compute was a wait until a deadline, so anything that the library did meanwhile was free. We considered three kinds of fixed work.

- **A counted loop,** calibrated beforehand. An error of 1% in the calibration, or in the core's speed, is 0.4 ms of a 40 ms lateness, and goes straight into the exposed time.
- **The thread's CPU time.** It needs no calibration, but many kernels charge interrupts to whichever thread they hit, and that is where TCP runs.
- **Reading the clock, and counting only gaps of up to a microsecond** (kept). Threads, interrupts and the hypervisor all show as longer gaps.

The rank's own chores (writing its input, checking the last result) are counted by the thread's CPU time, so interrupts during those can still hide. Nor does
this work feel a loss of cache or of memory bandwidth. Ranks that share a core each do their share of the compute time. The simulator
already lengthened a rank's compute when the engine took its core, and now does so on every kind of machine if completion is local.

## The engine's thread has to get the core

A rank that drives the engine hands it back as it leaves. The thread then wakes on a core that is computing, and waits for the end of that rank's time slice.
If it spins, it yields the core for another whole slice.

Real: 8 nodes of 2 ranks and 2 cores, links shaped to 2 Gb/s, private buffers, fixed work, on a quiet 32-core virtual machine with Linux 7.3. Exposed ms, three runs:

| | one-late | calm | same-late |
|---|---|---|---|
| as it was | 25.7, 26.4, 26.1 | 34.1, 34.0, 34.4 | 9.1, 10.2, 8.3 |
| the thread never spins | 26.2, 25.6, 24.9 | 33.5, 32.0, 32.8 | 10.9, 9.1, 8.8 |
| **it asks for slices of 100 us** | 25.0, 23.2, 24.6 | 32.9, 32.5, 32.9 | 9.1, 8.6, 7.8 |
| both | 25.3, 23.5, 24.8 | 33.4, 33.0, 32.9 | 8.5, 8.8, 8.7 |

Short slices need no privilege, and nothing else helps on top of them. Kernels before 6.12 ignore the request, and we could not try one.

## The lease, twice

After a rank has driven the engine, the thread stays out for 200 us. That is right between back-to-back calls, and was wrong in two new places. Both showed
in the simulator, and only with private buffers (modelled, 1,024 ranks, local completion, mean step in us):

| | calm | one-late | its slowest step |
|---|--:|--:|--:|
| as it was | 1,692 | 1,693 | 1,804 |
| confirming a committed step takes no turn at the engine | 1,655 | 1,662 | 1,846 |
| and the driver hands back before a long copy | 1,653 | 1,664 | 1,723 |
| **and copies its result as it comes,** like the other ranks | 1,639 | 1,652 | 1,716 |

A confirmation started a lease just before the rank went to copy its next input, with nobody at the link. And a driver that was spared all chores copied its
whole result at the end. The last two changes also help agreed steps (1,654 to 1,639) and the fixed grid (1,659 to 1,621 with one rank late). On two real nodes of 8 ranks
over loopback they were lost in the noise: 3.4 to 5.3 ms exposed with them, 3.9 to 5.3 without.

## A wrong guess: the agreement's own messages

In a calm modelled step the witnesses' ranks arrive 11 us late, because their engines handle the commit on their cores. We tried narrower trees, which
brought that down to 2 us, and the step did not move. Making all background work free gained 1.5 us of 1,166. Letting the driver do sums lost 39.

What is left between a calm step and the fixed grid is mostly exactness. At 2,048 ranks the library takes 1,146 us, the same with plain sums 1,123, and the
fixed grid 1,111. Seven cores are busy summing for 70% of the exchange, and the exact sums take 12% longer.

## Where it stands

Modelled, 8,192 ranks, library buffers, local completion, the library's own choice of plan, 20 steps of each of three seeds; mean step in us:

| | library | fixed grid, 16 KiB and rows of 16 | goal |
|---|---|---|---|
| karsvik | 1,371, 1,349, 1,367; p99 at most 1,464 | 1,467 (the third seed) | 1,375, p99 1,500 |
| one-late | 1,327, 1,327, 1,333 | 1,447 (the third seed) | 1,350 |
| calm | 1,171, 1,170, 1,178 | 1,128, 1,128, 1,129 | within 3%: **missed,** 3.7 to 4.4 |
| bursts | 1,299, 1,296, 1,319 | 1,269, 1,275, 1,266 | within 3%: 1.6, 2.4 and **4.1** |
| diffuse | 1,518, 1,519, 1,524 | 1,513, 1,513, 1,512 | within 3% |

The third seed had a shorter warm-up and a later commit, and its calm run has one slow step, probably a trial of another plan.

Real, as above, one rank 40 ms late, a step of 44.5 ms without the exchange; exposed ms:

| | paced | `--pacing off` |
|---|---|---|
| **library** | 26.7, 22.0, 22.2 | 28.2, 28.7, 26.6 |
| library, forced to 32 KiB | 22.1, 21.8, 21.5 | 25.2, 24.9, 25.8 |
| fixed grid | 44.0, 43.4, 44.3 | 29.7, 29.5, 29.6 |
| recursive halving | 31.7, 32.7, 32.1 | 23.7, 23.8, 24.2 |

Our first comparison was with the paced grid, and made the library look 1.7 times better. That was the pacer harming the baseline. Against the tuned grid it is 1.33
times in the median run and 1.11 in the worst, and against halving only 1.07. With as few as 8 nodes, every early node has as much to send as the late one, 15 ms
of wire, and can begin only as the late node's pieces reach it. The rank that is always late is where the gain is large: 5.7 to 6.7 ms exposed, against 18.8 to 20.2 for the
paced grid (we did not time that workload unpaced).

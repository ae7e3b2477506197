# What is left of the engine's cost

**Decision.** The engine's path was profiled again, and left as it is. No change that we could ship
was worth clearly more than a twentieth, which is also the noise of the measurement. The cost is spread evenly over too much code for that.

## Where it lies

The virtual machines have no performance counters, and sampling had [misled us](cheap-engine.md). So we ran the measured rank under Callgrind, with a pause after each
empty turn and the simulated caches emptied after each step. One engine, among 64 nodes, in one step:

| | |
|---|--:|
| Instructions | 1,150,000, or about 2,900 for each end of a message |
| The largest function's share of them | 3% |
| Cache lines of code that are run | 2,265, on 113 pages |
| Cache lines of data that are touched | about 1,900, of which 340 are the outbox |
| Calls of `malloc` | 314 |

A release runs 500 instructions on warm lines, in about 0.1 us. At that rate instructions are a third of the cost, and misses the rest.

## What was tried

Real, by `engine_costs.py` on a virtual AMD EPYC that ran nothing else. Microseconds for each end: the median of 12 runs in turn, and their range.

| Among 32 nodes | | |
|---|--:|---|
| The engine's code side by side, by a linker script | 3.24 (2.68 to 3.57) | What the next rows are compared with. |
| The same again | 3.05 (2.03 to 3.37) | It was meant to put that code on a huge page, which the kernel declined. So it shows the noise. |
| All 420 KB of that code fetched as a step begins | 2.98 (2.48 to 3.47) | It cost 40 us at once on the Xeon, and the turns after it were no quicker. |
| The process's whole heap on huge pages | 3.01 (2.55 to 3.33) | This also spares the TLB the benchmark's own buffers, which a heap of the engine's would not. |
| `-Os` | 4.07 (3.42 to 4.66) | Smaller code is not the cure. |
| Profile-guided, with link-time optimisation | **2.68** (2.08 to 3.43) | The only clear gain. It needs a job to be run in the middle of the build. |

| Among 16 nodes | | An empty turn |
|---|--:|--:|
| Before | 2.95 (2.30 to 3.28) | 0.36 |
| Fewer moves, clearings and calls | 2.78 (2.00 to 3.72) | 0.28 |
| With link-time optimisation | 2.61 (2.29 to 4.02) | 0.28 |
| With that, `-O3` and more inlining | 2.77 (2.05 to 3.59) | 0.26 |

The second row was not kept, for lack of time to test it beside the stripes. Its gain is within the noise, but the instructions are not: queueing a message takes 104 where it took 179, and recording a write
110 for 162. GCC had cleared each of those structures with `rep stos` before filling it, and then moved it. Link-time optimisation may be worth as much again.
It needs objects with both kinds of code, or every test links slowly, and clang-tidy refuses that flag.

**A heap of the engine's own** was the plan. To reach the protocol's vectors it would have had to replace `operator new` within the library, and `libstdc++` frees
some of what its callers allocate. An allocator named in every container would reach them safely, for a gain that we could not measure here.

**Keeping the caches warm while idle** would have flattered us. In slow motion the engine has 200 times as many empty turns, and they are not charged.

## The measurement is harsh on a busy host

In slow motion 4 ms pass between two bursts of messages, where a real node has 20 us. Another tenant's thread on the same core empties its caches meanwhile.
On a badly overloaded host, a burst's first turn took four times as long as the same work deep in a burst. On a quieter one it took 1.5 times as long. The table keeps all of that.

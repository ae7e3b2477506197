# Payloads go past the cache, and their pages are mapped ahead

**Decision.** Whatever a rank writes for other cores is streamed to memory: folds, sums, takes and halo blocks, as staged inputs already were (cad0ccc6). Each process maps a block's pages in a few system calls, and partials lie side by side.

All machines were virtual EPYCs. The Zen 3 was quiet, and the Zen 4 busy.

## The problem

On the rig a take cost 2.3 copies and a sum 1.6 times its model, with arithmetic that is the same as in a benchmark. Two things differ in a job: other cores have read the output's lines, and any rank may get any piece.

## Lines that others hold

One core copies 32 KiB, and another then reads them, over and over. Microseconds for the copy, and for the reading:

| | the two share a cache | Zen 3, apart | Zen 4, apart |
|---|--:|--:|--:|
| plain stores, or memcpy | 1.1 + 0.6 | 4.3 to 7.7 + 2.3 | 17.4 + 1.4 |
| the same, asking to own lines 2 KiB ahead | 1.0 + 0.6 | 4.7 to 7.6 + 2.3 | 17.3 + 1.4 |
| **stores past the cache** | 1.4 + 1.8 | 2.2 to 2.6 + 1.8 | 2.1 + 1.4 |

So streaming loses 1.5 us where cores are near, and gains 3 to 15 where they are not. Prefetching the result's lines, which was twice as quick on a Xeon, does nothing here. Streaming was not measured on Intel's processors.
A virtual machine does not tell which cores share a cache, so `engine/cache_paths.hpp` goes by the numbers of ranks and cores.

A sum is made in memory of the rank's own, and hashed as it is streamed. That costs 1 us more than writing to lines that nobody holds.

## Page faults

A rank meets a given piece once in seven steps, so it goes on faulting for dozens. `MADV_POPULATE_READ` maps a megabyte in 40 to 100 us, and shared pages are then writable too.

The first version mapped a megabyte when a process met it for the second time, and all partials of one side at the first. **It made real steps slower:** 5.9 ms against 5.4 on one node of 32, and 9.2 against 8.7 on four of 8 (medians of three).
Every plan that the library tried had its partials in other pages, and among 32 ranks somebody still met a new megabyte after ten steps, and kept everybody waiting.
Now a process maps whole blocks at its first fold, and partials of up to one and a half times their pieces lie side by side, in the same pages whatever the plan. Wider ones go where they went before.

Nodes of fewer than eight ranks do neither: with wide data, the unused pages took nodes of two and three over the promised memory.
Still apart are the outputs of sums of partials, whose blocks have room for the widest data. Each costs a process one system call.

## Each change by itself

The rig on the Zen 3, with eight ranks and three engines. A row is one run, and runs of the same code differ by up to 10%. The second and third switch one change off in the first version.

| | call, us | claim, us | fold | sum | halo | seal | take | the ranks' us in a step |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| before (a215931d) | 5.4 | 2.1 | 1.09 | 1.83 | 1.48 | 0.58 | 2.44 | 13,130 |
| without streaming | 5.5 | 2.6 | 1.01 | 1.77 | 1.11 | 0.51 | 1.73 | 12,240 |
| without mapping ahead | 4.9 | 2.0 | 0.99 | 1.65 | 1.33 | 1.48 | 1.73 | 13,440 |
| **now** | 5.2 | 2.2 | 0.94 | 1.69 | 1.10 | 0.88 | 1.45 | 9,932 |
| **again** | 5.3 | 2.1 | 0.87 | 1.60 | 1.00 | 0.77 | 1.34 | 10,530 |

A seal now includes writing the payload. Takes without prefetching cost 1.87 and 1.98, and with 512 bytes in place of 2,560, 1.39. Prefetching the heads of all queues before looking for work gained nothing.

Real steps of 32 ranks on that machine, private buffers, TCP over loopback: exposed ms, the median and range of five shuffled runs of 40 steps, or three on 16 nodes. Every result was right.
**"Now" also has other work on the transport and the schedules,** so only the last three columns tell of these changes.

| nodes, late | a215931d | now | folds and sums not streamed | nothing mapped ahead | copying out through the cache |
|---|--:|--:|--:|--:|--:|
| 1, nobody | 4.8 (4.7 to 5.2) | 4.9 (4.8 to 5.4) | | 5.1 (4.6 to 5.5) | |
| 1, one | 2.3 (2.1 to 2.7) | 2.2 (1.9 to 2.3) | | 2.3 (1.8 to 2.4) | |
| 4, nobody | 8.7 (8.6 to 9.3) | 7.6 (7.1 to 8.1) | 7.9 (7.8 to 8.5) | 7.6 (7.3 to 8.0) | 7.6 (7.3 to 8.3) |
| 4, one | 5.5 (4.8 to 6.0) | 3.9 (3.8 to 4.1) | 4.3 (4.1 to 4.7) | 3.9 (3.8 to 4.2) | 3.9 (3.8 to 4.2) |
| 16, nobody | 17.9 (17.6 to 19.2) | 12.2 (11.6 to 12.7) | 12.4 (12.3 to 13.2) | | |
| 16, one | 14.7 (14.6 to 14.8) | 8.2 (8.1 to 8.2) | 8.2 (8.0 to 8.3) | | |

So streaming gains 4 to 10% on four nodes, and mapping ahead shows only on the rig. Streaming the copy out gained only on one node of 8 with a rank late: 1.01 ms against 1.14.
On one node of 2 or 4 ranks, sums of 64 KiB to 1 MiB took 4 to 39% less in the median of three runs, but in one run of two ranks about 25% more. We suppose that those two shared a cache.

## One node of 32 ranks is at its floor

The targets were 3.6 ms with nobody late and 1.5 with one. Threads with plain additions and no library, 4 MiB each, on the Zen 3, in ms. Each figure is the median of 15 steps, in two runs:

| | |
|---|--:|
| **stage, fold and copy out, all past the cache** | 5.6, 5.9 = 2.5 + 1.5 + 1.55 |
| copying out through the cache; staging through it | 6.3 to 7.1; 7.0 |
| staging in rings of 256 KiB that stay in cache, with the three passes overlapped | 6.7 to 7.8 |
| the same rings, past the cache | 6.1, 6.3 |
| **one rank late: only copying out** | 2.0, 2.1 |
| the same through the cache, after asking to own the output while waiting | 2.1, 2.2 |

The library takes 4.8 to 5.5, and 2.1 to 2.3. The machine writes 85 GB/s, and a step writes 128 MiB of staged inputs and as much of outputs. Every input must leave its core once, and by way of the caches that is slower still. **So those targets cannot be met on private buffers there.**
Only summing among cores that share a cache would move fewer bytes, and no machine of ours says which those are.

With 8 and 16 threads, copying out past the cache took 0.55 and 0.88 ms, against 0.86 and 1.31, so it now starts at 32 MiB for a node (cc2d1237 had 8). Owning the output beforehand gained 16 to 20% there with a late rank, but needs caches that the other cores leave empty. It was not built.

## Calls and claims

A rank's calls now allocate nothing (670705d9), and a node's halo blocks are matched by search. **The goals of 1 us a call and 0.5 a claim are missed,** at 5.2 and 2.1 on the rig. With three ranks on a quieter rig a claim took 0.6.
A claim is four or five lines that other cores have written, at 200 ns each when the machine is idle. A call comes six times in a step, when its code has left the caches: the quickest tenth take 1.3 us.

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

The first version mapped a megabyte when a process met it for the second time, and all partials of one side at the first. **It made real steps slower:** RESULT_FIRST
Every plan that the library tried had its partials in other pages, and among 32 ranks somebody still met a new megabyte after ten steps, and kept everybody waiting.
Now a process maps whole blocks at its first fold, and partials of up to one and a half times their pieces lie side by side, in the same pages whatever the plan. Wider ones go where they went before.

Still apart are the outputs of sums of partials, whose blocks have room for the widest data. Each costs a process one system call.

## Each change by itself

RESULT_TABLES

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

The library took 5.5 and 2.1. The machine writes 85 GB/s, and a step writes 128 MiB of staged inputs and as much of outputs. Every input must leave its core once, and by way of the caches that is slower still. **So those targets cannot be met on private buffers there.**
Only summing among cores that share a cache would move fewer bytes, and no machine of ours says which those are.

With 8 and 16 threads, copying out past the cache took 0.55 and 0.88 ms, against 0.86 and 1.31, so it now starts at 32 MiB for a node (cc2d1237 had 8). Owning the output beforehand gained 16 to 20% there with a late rank, but needs caches that the other cores leave empty. It was not built.

## Calls and claims

A rank's calls now allocate nothing (670705d9), and a node's halo blocks are matched by search. **The goals of 1 us a call and 0.5 a claim are missed,** at about 5 and 2.3 on the rig. With three ranks on a quieter rig a claim took 0.6.
A claim is four or five lines that other cores have written, at 200 ns each when the machine is idle. A call comes six times in a step, when its code has left the caches: the quickest tenth take 1.3 us.

# Faults among 8,192 ranks, with the slower detector

## The question, written before the run

With 8,192 real ranks, does every survivor of a kill, a pause and a cut still have its error within 2 s, and how soon is the job at full size?

[Last time](many-machines.md#the-second-round) the slowest error took 1.83 s, and the job was whole 2.5 to 5.5 s after each fault, on 270 machines of one core. Since then a silent node is given 0.6 s longer.
One machine cannot answer. Its 32 cores would carry 256 ranks each, and the ranks' memory would about fill it.

We want the fewest machines that can hold the ranks. The largest that we can borrow have 8 cores and 32 GiB. So we first measure on one machine what a rank costs in memory, and how many ranks a core can carry while errors stay in time.

While we hold the machines we will also time the step with one rank late, beside the fixed grid and Open MPI, since our only figures at that size are of an old build.

## How few machines, also written before the run

The plan `8192` with fewer ranks, on two cores of one machine (5c64cc6c), one run each. A single node played only the kill.

| nodes x ranks | ranks a core | slowest error, s | back at full size, s | slowest `lc_comm_free`, s |
|---|--:|--:|--:|--:|
| 4 x 32 | 64 | 1.70 | 0.7 | 2.9 |
| 4 x 64 | 128 | 1.63 | 1.2 to 1.8 | 8.8 |
| 1 x 256 | 128 | 0.76 | 6.7 | 4.5 |
| 1 x 512 | 256 | **2.34** | 25 | 8.6 |

In a first set, compilers took up to half of those cores. Errors were then in time with 32 and 64 ranks a core, and took up to 12 s with 128 and 256.

- **Memory is no limit.** A rank of the largest node took 12 MiB, and 1.7 more in page tables. A node may have 1,000 ranks, so nine machines could hold the job.
- **A core carries 128 ranks** with errors in time, or 64 if it has other work, such as the tunnels of the borrowed machines.
- **A rejoin's work grows with the square of a node's ranks:** 13 core-seconds for 256, and 50 for 512. On nine machines it would take 20 s, and the plan's faults come every 16.

So we ask for **16 machines of 8 cores, with 512 ranks each.** We expect errors within 1.9 s, and full size after about 7 s.
We also expect the checker's `leaving` to fail, with frees of about 4 s. Each rank unmaps the inputs of up to 64 others, and 64 ranks share a core for that. If an error is late, we go on to 32 machines.

## The answer

**Yes on 32 machines, after a fix: the slowest of 18 faults took 1.75 s to reach every rank. No on 16.** The job was whole 3.7 to 8.2 s after each fault had ended, which is slower than last time.
No run gave a wrong result or hung. **Every run broke `leaving`:** a failed communicator took over 2 s to free. That was [mended later](bugs/every-rank-maps-every-input.md).

We held 16 machines for 6 minutes, gave them back to mend the library, and then held 16 for 13 minutes and 32 for 13. That is 101 core-hours.
They were virtual, with tunnels on their own cores. Some of the second set lacked AVX-512, and processors there differ by up to a factor of two.

The records name two builds that were rebased afterwards. 1a0e131a has the fix of the board, and encodes a table once. dfce79b5 is e377a38e with 2e729246, 6919f9fd and 1339f364.

### 32 machines of 256 ranks

The plans `faults`, `rejoin`, `8192` and `thrice`, once with each completion (dfce79b5, [raw](../benchmarks/results/machines/largest-faults.jsonl)). All 7.2 million results were right, and no bystander was blamed.

| | slowest error, s: agreed | local | time lost beyond the fault, s: agreed | local |
|---|--:|--:|--:|--:|
| a node's first rank killed | 0.23 | 0.34 | 8.2 | 6.4 |
| its last | 0.39 | 0.43 | 4.5 | 4.6 |
| all ranks of node 0 | 0.87 | 0.82 | 6.6 | 6.1 |
| a rank paused | 1.13 | 0.92 | 6.4 | 4.2 |
| a witness | 1.55 | 1.53 | 5.1 | 4.4 |
| another machine | 1.53 | 1.52 | 3.7 | 4.4 |
| a machine cut off | 1.68 | 1.73 | 4.4 | 3.9 |
| a witness | 1.68 | 1.75 | 4.7 | 4.1 |
| node 0 | 1.68 | 1.73 | 4.3 | 4.8 |

The median rank hears of a lost machine after 1.4 to 1.6 s, where it was 0.9 to 1.0. But the slowest now follows within 0.3 s, and not 0.75.
A core carries as many ranks as then, but there are 32 nodes and not 270. So **this run does not show that 270 nodes would be in time.** We did not play the unmended build on 32 machines, nor any shrink or split.

### 16 machines of 512 ranks

Every run, in order. The second and third had a profiler on two machines. "In start-up" means that the fault struck before the job had formed, or formed again, and so gave no error.

| build | plan | slowest error, s: kill | pause | cut | time lost, s | also |
|---|---|--:|--:|--:|--:|---|
| 5c64cc6c | `8192` | in start-up | **2.64** | in start-up | 14, 17 | **433 bystanders blamed; some had no verdict** |
| 5c64cc6c | one pause, after 40 s | | **3.05** | | 37 | **no verdict** |
| 1a0e131a | `8192` | in start-up | 1.53 | in start-up | 10, 9 | |
| 1a0e131a | faults 35 s apart | 0.52 | 1.81 | 1.67 | 31, 9, 10 | |
| dfce79b5 | `8192` | 0.64 | in start-up | 3.70 | 10, 10 | **47 bystanders blamed** |
| dfce79b5 | `8192`, local | 0.67 | in start-up | **3.41** | 11, 10 | **a call returned 0.04 s late** |

The first two are [a bug, now mended](bugs/a-nodes-ranks-all-post.md). The rehearsal had shown it, as the 2.34 s of one node of 512. We took that for the limit of a core, when it was that of a node.

In the last two, the cut came 2 s or so after a rejoin, while ranks were still freeing the old communicator. The 3.7 and 3.4 s are ranks that made their first call late, and the promise counts from the call.
We suspected that unmapping also held up those ranks' watchdogs, but later found [a likelier cause](bugs/the-older-watchdog-ends.md). The checker's `blame` did not object to the 47, since a cut has ranks at both ends.

## Why the job is slow to form

It takes 11 to 13 s on 16 machines, where we expected 7. The rehearsal's job was one node, so it hid all that grows with a node's ranks times the job's.

- The launcher copied and encoded each table of 8,192 records once for each of its ranks, which was most of its 5 core-seconds in a try. It now does so once.
- It handed the last table to one rank after another, each of which first needed a core. It now serves all in turn.
- **Neither showed a gain in the whole:** the job formed in 12.3 s with the first, and 12.9 with both. The old build's second try took about 12 s too, on other machines.
- Each rank checks the signature of every record, in every round: 6 core-seconds a machine, in the hash alone. Each opens two files of every other local rank: 7 more. Those stay.

A try is given up after 12.2 s at this size, and the next gets twice as long. The profiles show tries that end at about that time, and we take that for why some rejoins took 30 s or more. Four starts without that limit all succeeded.

Freeing is the kernel's unmapping, since each rank that folds maps up to 64 inputs of 4 MiB. On 32 machines the median rank took 0.6 s and the slowest 3.2 (agreed), and on 16 the slowest took 12.
Mapping only the pieces that a rank meets would come to the same in a long job, and [costs faults](streaming-stores.md#page-faults). Unmapping in the background would be a new mechanism, for shared cores alone. We built neither.

## The step

One rank 96 ms late, private buffers, and the plans `two-core`, `one-core` and `8192` with `ranks_per_machine=256` (dfce79b5, [raw](../benchmarks/results/machines/largest.jsonl)). Exposed ms, in the order run:

| | agreed | local | fixed | Open MPI 4.1 |
|---|---|---|---|---|
| 32 machines of 8 cores | 174, 256, 155 | 594, 410, 136 | 153, 201, 373 | 750, 670, 664 |
| last time, 270 of one | 247, 231, 242 | 285, 296, 335 | failed, 256, failed | 930, 1,031, 901 |

No run failed or was wrong, with 66 to 86% of the results checked. The library was ready in 4 to 6 s, and Open MPI in 27 to 36.

- Open MPI kept settings that were found with two ranks a machine. A hierarchical algorithm might suit nodes of 256 better, so the factor of 3.9 is not over a tuned peer.
- Local and fixed do a fixed amount of work, which ended 50 ms before the deadline of the other two. So compare within the pairs.
- Local's runs differ fourfold, and two had steps of 1.4 s. We did not trace that. Three runs cannot order it and the fixed grid.
- The two rows are of different machines, and do not compare the builds.

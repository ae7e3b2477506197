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

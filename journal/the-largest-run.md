# Faults among 8,192 ranks, with the slower detector

## The question, written before the run

With 8,192 real ranks, does every survivor of a kill, a pause and a cut still have its error within 2 s, and how soon is the job at full size?

[Last time](many-machines.md#the-second-round) the slowest error took 1.83 s, and the job was whole 2.5 to 5.5 s after each fault, on 270 machines of one core. Since then a silent node is given 0.6 s longer.
One machine cannot answer. Its 32 cores would carry 256 ranks each, and the ranks' memory would about fill it.

We want the fewest machines that can hold the ranks. The largest that we can borrow have 8 cores and 32 GiB. So we first measure on one machine what a rank costs in memory, and how many ranks a core can carry while errors stay in time.

While we hold the machines we will also time the step with one rank late, beside the fixed grid and Open MPI, since our only figures at that size are of an old build.

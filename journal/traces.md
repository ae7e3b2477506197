# From a running program to a workload

**Decision.** Each rank times its own compute, on a clock that stops inside the library. No clocks are compared, and tracing adds no collective.

**The problem.** `LATECOMER_TRACE` must say who is late, over machines whose clocks differ by more than the lateness, for a program that
never says where its steps end. Figures are from a 32-core virtual machine (AMD EPYC) at a load of about 170.

## Clocks
Aligning clocks was the obvious way, and was not built. It needs extra collectives, so a launcher that forwards the variable to only some
machines would turn a trace into a mismatch, and it drifts. It also answers the wrong question: a workload holds extra *compute*, and an
arrival includes however late the rank left the step before. So each rank keeps a clock that stops while it is inside the library, and no
time is compared with another rank's.

As a check, the benchmark played a known workload (4 ranks, 300 steps, 2,000 us of compute, one rank up to 5,000 us late) while it was traced:

| run | `compute_us` | error in lateness, median | 90th percentile |
|---|---|---|---|
| 1 | 2,004 | 7 us | 181 us |
| 2 | 2,003 | 6 us | 16 us |
| 3 | 2,003 | 6 us | 80 us |

The tail is probably real lateness: in the same runs the benchmark overran its deadlines by 88, 41 and 80 us on average.

What this gets wrong: an MPI program that waits in a point-to-point call seems to compute, so a late rank's neighbours seem late too.

## Steps
Two guesses failed, each on the first program that it met.

1. *The largest allreduce that is made at least a tenth as often as the commonest.* A short run of the benchmark makes two large calls
   outside its loop, which then won: one step instead of 8. Now it is the repeated size that carries most bytes in all.
2. *One such call is one step.* LAMMPS's `fix ave/chunk` makes two of 64,000 bytes back to back. 400 timesteps became 801 steps, half of them
   empty, with a `compute_us` of 1.9. Now a call that follows within a tenth of a long gap (the 90th percentile, on rank 0) joins the step
   before. The same trace gives 400 steps, 128,000 bytes and 267 us. A program that makes ten or more such calls a step will still be cut too finely.

## Order and buffers
At first every recording was played overlapped and on library buffers, the defaults. That predicted a gain which a blocking program would never see. Each
row now names the call as the C API does (`allreduce`, `iallreduce_shared`), and the main allreduce in the middle of the run decides. A program that starts
a request and waits for it at once still counts as overlapped, and one that uses `lc_alloc` without a shared result as private.

## Where the workload is made
Not in the library, which would need a gather at exit and would lose everything in a crash. Ranks write their own files in whole rows, and
whatever reads a workload also reads those. Switched off, the trace costs a call a few tests of a null pointer.

## The LAMMPS recordings at 8,192 ranks (modelled)
The library is 25 to 70 us behind the best fixed schedule on all three ([earlier figures](earlier-figures.md)), which is under 1% of their
steps. Their vectors are 17 KB and 1 MB, so a late node has at most 40 us of sending to be spared, and the commit costs 24. We had expected a
gain on `droplet`, whose lateness is large. But copying 12 ranks 683 times puts a late rank in most nodes when the copies are aligned, and when
they are staggered every step waits for one of the recording's worst moments: 43 ms, where its median step is 8.

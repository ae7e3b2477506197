# How does a user learn what there is to gain?

**Decision.** The shim meters time and bytes by who did the work. A recording weighs what it leaves out, and above one half gives a warning and no hours.

The summary counted calls, which says little: in GROMACS the sums that we take are 1.7% of MPI's time and 0.01% of its bytes. And a recording of GROMACS predicted a step of 390 ms where a real one took 8,
because the program sums only now and then, and its halos are MPI's.

## The meter
Each call opens a scope, and a scope's time is not also that of the one around it. So an `MPI_Waitall` of a halo and a sum is divided between the two. Bytes count only in the outermost scope, since
the shim and ROMIO make calls of their own. Scopes first pointed at each other, but an error handler may jump out of a call, so the thread now keeps only the route.

A receive from oneself, a send and `MPI_Waitall`, under Open MPI 4.1 on a busy virtual EPYC. Nanoseconds, the best of 200 batches, in three alternated runs:

| Plain | The shim before | With the meter off | With it on |
|---|---|---|---|
| 125, 83, 86 | 163, 93, 93 | 148, 95, 96 | 262, 186, 271 |

So it stays off unless a summary or a recording is wanted. MPI's own request does not tell what it is of, so the wait for a nonblocking collective that was passed on counts with the sends.

## A partial recording

| Option | Outcome |
|---|---|
| Make a halo of the sends | The step would still be a hundred of the program's, and a workload has no all-to-all. Not built. |
| Find the program's step in its sends | A third guess at steps, after [two that failed](traces.md). Not built. |
| Refuse it | LAMMPS with Ewald sums has 3.8% of its bytes in them, yet its step is found rightly, and it is the manual's example. |
| **Warn, and withhold the hours** | The share goes into the workload's file, so `sim`, `bench` and the report say it too. |

The library weighs its own other calls as well, and the reader the allreduces of other sizes. Older recordings have no such rows, and gave the same workloads as before.

## Tables
We wanted a CSV library that both Debian 12 and conda-forge have. Of those that we looked for, libcsv and the Fast C++ CSV Parser are only in Debian. Boost's tokenizer is in both, and is only headers, but those are 138 MB on disk.
Reading 819,200 rows takes 0.21 to 0.27 s, where our own splitting took 0.09 to 0.11.

With semicolons, `1.234` is a fraction if the file came from `tr`, and a thousand if from a German spreadsheet. Our own files have three decimals, so refusing every such number would refuse most. The table as a whole
decides: one number that cannot be grouped settles the mark. UTF-16 is refused by name, and not converted.

# How is a sum made exact where Latecomer cannot take it?

The shim [let MPI round some sums](bugs/shim-let-mpi-round-sums.md). Setting the library up waits for all members, which a nonblocking call must not do,
and needs a world, which sessions and spawned ranks do not share. So MPI has to carry those sums, and must not round them.

## What MPI is given

Options without numbers were reasoned about, and not built.

| Option | Outcome |
|---|---|
| Gather the inputs, and sum on each rank | Memory and traffic grow with the ranks: 32 GB a rank for 4 MB on 8,192. |
| An error | It refuses programs that work. |
| Truncated partials, and a second try if the rounding is in doubt | Small, but somebody must start the second try, and a rank may be blocked in a call that we cannot poll. |
| A long fixed-point number for each element | 270 bytes even on three ranks, and a second implementation of rounding. |
| **The library's partials, in slots of a fixed size** | The same code rounds, so the bits are the same. 8 bytes a double for each rank, up to 270. |

A blocking sum first agrees on the range of the exponents, if its slots would take 32 KiB or more. Data from 1e-6 to 1e3 then needs under 13 bytes a double on 8,192 ranks.
A nonblocking one cannot, for the reason in the third row.

## Rounds

Allreduces of doubles on the 130th communicator, in ms: four ranks on four cores of a busy virtual machine. Each cell is the range of three runs' medians,
under Open MPI 4.1 / MPICH 4.0. Each row changes one thing from the first. Runs of one build differ by up to a factor of two. The timing program did not check results; the tests do.

| | 64 KiB, blocking | 4 MiB, blocking | 4 MiB, nonblocking |
|---|---|---|---|
| Rounds of 1 MiB, two buffers (f008e145) | 0.27-0.38 / 0.13-0.19 | 10-20 / 14-18 | 32-37 / 26-29 |
| Rounds of 256 KiB | 0.22-0.27 / 0.15-0.17 | 9-12 / 11-13 | 14-16 / 22-25 |
| Rounds of 4 MiB | 0.20-0.28 / 0.16 | 18-26 / 22-23 | 55-80 / 34-38 |
| No agreement on the range | 0.49-0.67 / 0.72-0.93 | 16-22 / 22-23 | the same code |
| **In place** | 0.15-0.16 / 0.15 | 8-10 / 12-13 | 15-27 / 21-23 |
| For comparison: MPI's rounded sum | 0.05-0.06 / 0.04-0.07 | 2.1-3.5 / 2.3-3.7 | 2.1-3.1 / 1.9-3.3 |
| For comparison: taken | 0.02-0.03 / 0.01-0.03 | 1.5-2.2 / 1.6-2.0 | 1.3-2.3 / 1.7-2.5 |

Smaller rounds gain a little within one machine. We kept 1 MiB, since 256 KiB is only three slots on many ranks, and each round costs a network's latency.
The threshold of 32 KiB is a guess. One double takes 2.6 to 3.4 us blocking and 4.0 to 5.8 nonblocking, where MPI's takes 1.3 to 2.1 and 2.0 to 3.8.
A sum that is taken showed no change: 2.1-2.4 / 1.0-1.4 us, against 2.5-2.7 / 1.0-1.2 at c2d6a585. Nothing was measured on more ranks, or over a network.

## Who starts a nonblocking sum's later rounds

| Option | Outcome |
|---|---|
| Nobody: start all at once | 507 MiB for a vector of 64 MiB on four ranks, and about eight times that on 34 or more. |
| A thread | Needs `MPI_THREAD_MULTIPLE`. |
| A hook in MPI's progress engine | MPICH 4.0 exports none. |
| Only the sum's own wait | Deadlocks a correct program, and lets other collectives overtake the rounds. |
| A persistent request for each round, started later | Keeps the order by itself, but reserves all the address space, and relies on `MPI_Allreduce_init` not waiting. |
| **Every call that the shim can poll; the others start all that is left** | Under 32 MiB, and the first row's memory only beside such a call. The shim must see every call that blocks or is collective. |

The first version missed a thread that was blocked before the sum began, and flushed for a barrier on the sum's own communicator, which can simply wait.

## Persistent sums

The obvious way makes each start an `MPI_Iallreduce`. But MPI lets ranks start persistent collectives in different orders, and two sums of one length would then be
added to each other without an error. So each has an order of its own: a library communicator, for the first 32; else MPI's own persistent request; or, if it has several
rounds, a split of the communicator. A split for each would exhaust MPICH's 2,048 contexts.

The program holds a receive that is never started. It was first a send to `MPI_PROC_NULL`. Once such a request is freed, MPICH 4.0.2's next persistent collective never ends, also without the shim.

## Sessions

`MPI_Session_init` is not collective, so the library cannot start in it. It could start in the first `MPI_Comm_create_from_group` that spans all ranks, but the shim's
handling of losses is built on `MPI_COMM_WORLD`. So all sums are carried there. Two sessions in turn crash Open MPI 5.0 with or without the shim.

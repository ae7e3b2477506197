# Errors and lateness in MPI's own calls

**Decision.** A lost rank reaches survivors that are blocked in MPI through a thread that starts only after the loss, and ends the job. Only a program that has set an
error handler has its waits and transfers made by polling, so that they can return the error. Time in those calls is handed to the library, which counts
it as an earlier arrival.

## The problem
A real MD step does its halo with `MPI_Isend` and `MPI_Waitall`. With 3 ranks, one of which froze before the halo, both survivors were its neighbours. Their
watchdogs had the verdict after a second, and nobody ever asked for it. And a rank that was always 5 ms late was charged 0.0%, because its neighbours entered the sum as late as it did.

## Errors

| Option | For | Against |
|---|---|---|
| Always poll: `MPI_Recv` becomes `MPI_Irecv` and `MPI_Test` | one mechanism | Open MPI's ping-pong goes from 201 ns to 220 - 270; cannot cover collectives, one-sided calls or I/O |
| A thread that ends the job | covers every call, at no cost | cannot return an error |
| Wait for any of the request and one of ours, which a thread completes | no polling | needs `MPI_THREAD_MULTIPLE`; not built |
| **The thread, and polling once a handler is set** | each where it fits | two paths |

A blocking collective cannot be polled, since it does not match a nonblocking one on another rank, and handlers are set by each rank alone. Such a call is
counted on its way in and out. If it is stuck after a loss, the thread ends the job: mpi4py, which sets `MPI_ERRORS_RETURN`, would otherwise hang in every `bcast`.

The library tells the shim through a callback, `lc_comm_on_failure`. A thread that polled would have woken on each of 8,192 ranks fifty times a second.

Polling is not quite the same call, and tests found both differences in MPICH 4.0. `MPI_Test` gives a truncation to the world's handler, not the communicator's. And a nonblocking
receive from `MPI_PROC_NULL` reports source 0.

A wrong guess, caught by reading: that every outcome of the watchdog is a failure. A peer that has left in order gives one too, while the last barrier is open. So freeing drops the callback.

## Lateness
Two clock reads around each call cost about 40 ns, a fifth of a ping-pong within a node. Timing only with `LATECOMER_SUMMARY` would have left `latecomer status` wrong. So the clock times every call, unless 256 of them
came within a millisecond. It then rests for 8,192 calls.

What is left, in ns for one way of a ping-pong on a busy Xeon, with and without the shim in turn in one process: Open MPI 429 and 437, MPICH 818 and 825. With a handler set, 444 and 449, and 774 and 833.

The time is subtracted from the rank's arrival only in the statistics. Folds follow the true times. The rank that is last by this measure need not be
the last to enter, so on a single node each rank that has waited elsewhere now checks whether it was.

## A half-ported program
A rank that waited in `lc_allreduce` did not let its posted `MPI_Irecv` complete, so the sender never came. The shim had a hook for that, but a program had to know of it.
The library now looks for an MPI among the process's symbols, and probes `MPI_COMM_WORLD` for a rare tag. It must be rare, because a probe that finds a message makes no progress.
Linking with MPI would have meant one library for each. Under `MPI_THREAD_SERIALIZED` we do not probe: another thread may be inside MPI, and a deadlock is better than corruption.

## Halo tags
The n-th block to a rank lands in its n-th receive. With two ranks in a periodic dimension, the obvious port of a halo therefore swapped the ghosts. A `tag` field at the end of `lc_halo_send` would have been the smaller API,
but a program that fills the fields one by one would have passed garbage. So there is a second pair of calls. The tag travels in the upper bits of the block's number, so tags that do not match are an error and not a swap.

# Does it work for a new user?

**Finding.** `make demo` and `scripts/install` did, also without root. `make test` without root did not: one test hung. Three pasted commands failed for want of a line in the manual.

## How it was tried

CI runs as root, with every package, so it cannot tell. We made a plain Debian 12 with debootstrap, added `make` and ccache, and let `make` install `scripts/packages.txt`.
It had no micromamba, git, pip or sudo. The clone was of cb713793, and from the second sample on it had the fixes below. All of it ran on four cores of a busy machine, so the times say little.

| | As | Outcome |
|---|---|---|
| `make demo` | a user, and root | Works. On one node we took 1.4 ms and tuned Open MPI 2.6. **As four nodes we lost,** with 4.8 against 3.9. |
| The README's MD loop, and LAMMPS with `--bind-to none` | a user | Work. |
| The first examples on benchmarks, the simulator, reports, status and Python | a user | Work, but for one line on reports. |
| The PyTorch example, on the full machine | root | Works. |
| `scripts/install`, on the full machine | a user | Works, in 38 core-minutes. From that copy the MD loop gives the same state in C and Fortran, and Python and the shim run. |
| 522 tests, from every folder | a user | 430 passed, 91 were skipped, and one hung. |
| 937 more | a user | 643 passed, and 294 were skipped, some only in part. |
| 65 tests, nearly all of which the user had skipped | root | None failed. |

Not tried: the examples that need other hosts, Slurm or two cards, those of the pages on performance and validation, and a whole `make test`.

## What broke

- **`launch.Containers` hung without root.** It mapped the user to root in each container, under `mpiexec`. PMIx refuses such a client, also without our shim, and `mpiexec` then deadlocked as it ended.
  For root the mapping changes nothing, so CI never saw it. That test now keeps the user's id.
- **Most Python tests were skipped without a reason:** the log had only `OK (skipped=6)`. They now run with `--verbose`.
- **The manual** never put `build/bin` on the `PATH`, nor the installed folder on `PKG_CONFIG_PATH`. Its recording of a real run gave 16 ranks a workload for 2,048.

## Three tests that had failed by chance

**`runtime.steady_step_*`** was right: [a steady step allocated](bugs/steady-step-allocated.md), for two reasons. We first took the periodic one for the whole cause, but 8 runs of 18 still failed without it.

**`launch.Restarts.EachRankHasItsOwnAndKeepsItsLabel`** raced. Each of two ranks dies twice and then finishes. But no rank is restarted once another has finished, as the manual says.
Load did not show it in 100 runs, and a delay of 0.3 s in one rank did at once. The ranks now wait for each other before they finish, and the assertions are the same.

**`bench.ShapedLinks`** saw no packed piece in ten steps on a slow link. We guessed that payloads which are read in a rush make the link seem fast. They did not: the highest rate in those runs was 0.41 Gb/s, on a link of 0.4.
The meter needs four batches of 16 payloads with no idle time within them, and ranks that lack cores leave the link idle. With eight jobs and twelve spinners on one core, some node sent nothing packed in 10 runs of 72, each with five batches or fewer.

| Option | |
|---|---|
| Trust fewer batches | The first ones wait for connections. And packing costs cores, which is what such a job lacks. |
| Run 60 steps, with the same assertions (8c2c40d3) | None of 32 runs failed under that load. But it no longer bounded how soon packing starts on real sockets, so it was undone. |
| Keep ten steps, on cores of their own | Chosen. |

## Two more that failed by chance, in whole runs of CI

**`mpi.OpenMpiErrors`.** `mpirun` wakes stopped ranks before it ends them. The victim then made a fence on a window that it had never had, and printed that it had returned. Waking it by hand showed the same. It now waits, as the second victim does.

**`runtime.one_node`** crashed on its mock of a GPU's memory. `require_host_memory` remembers the addresses that have passed, as it did at c2d6a585, and the mock had evidently been mapped where a freed buffer once began.
[It no longer does](bugs/remembered-addresses.md).

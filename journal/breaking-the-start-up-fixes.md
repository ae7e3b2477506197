# Do the fixes of start-up hold?

A tester who wrote none of them tried to break the fixes for [MPI ranks that ran alone](bugs/open-mpi-5-ranks-run-alone.md), [jobs that mixed](bugs/two-jobs-mix.md),
[secrets](bugs/job-without-a-secret.md), [stages](bugs/equal-counts-join-two-stages.md), [lost output](bugs/lost-output-and-exit-code-0.md), [lost input](bugs/a-restart-loses-piped-input.md) and
[places](bugs/a-second-machine-loses-its-place.md). About 100 command lines and 14 fault scenarios ran on one machine, the latter in network namespaces. Slurm's and torchrun's variables were set by hand.
PyTorch was not run.

## Found and fixed

Each has a test that failed before, and a paragraph on its bug's page.

| Case | Outcome |
|---|---|
| `latecomer run -n 2 env -i ./program`, also under the shim | Two jobs, wrong sums, exit code 0 |
| A restart with `3<input` | The rest of the file, exit code 0 |
| A restart with a named pipe as an argument | The rest of the input, exit code 0 |
| `SLURM_STEP_ID=0` without `SLURM_JOB_ID` | Taken for a name |
| A frozen machine, after a cut of two machines has healed | Replaced, though its kernel would have answered |
| An MPI program with an argument for each rank, which calls `lc_init` first or loads MPI privately | Refused |
| INT or QUIT to a launcher that waits for other machines in a script's background | Ignored |

The changelog also lacked a step for a background process that crashes or dies of USR1 or USR2, which gives exit code 1.

## Found and left

- **An MPI program with a cleared environment and no shim** runs alone. None of our code is in it.
- **A filter's own failure gives exit code 0,** as in `exec ./md > >(gzip >/dev/full)`. `gzip` and a `grep` that matches nothing both exit with 1. The manual leaves that code to the script.
- **So does a KILL** of a filter while its rank runs and writes no more, or of a background writer that reads no pipe. It looks like a script's `kill -9 $!`.
- **`< <(gunzip input)` allows no restart,** since bash also leaves that pipe open as descriptor 63. Our own reads of it cannot be told from a rank's. The refusal is safe, and the manual states it.
- **Piped input is slow under `--max-restarts`.** Not measured again. At the author's 50 MB/s, all that can be replayed passes in 1.3 s.
- **Scripts of MPI or PyTorch programs can pair two stages** after an early crash. The manual states that as a rule of use.
- **A silent, blamed machine waits 90 s** beside another loss, or if all ranks exit. That costs only time.

## What held

- **Four MPIs** (Open MPI 4 and 5, MPICH 4 and 5) formed one job or failed: behind a wrapper that closes descriptors, with `--max-restarts`, with Slurm's variables, and below three other launchers.
- **Names:** none, an empty one, other steps, allocations and torchrun ids, with and without restarts. **Secrets:** no home, one that cannot be made, two homes, an empty variable, and a file against a variable.
- **Stages:** a skipped one, a repeated one, two programs at once, and different arguments under `mpiexec`.
- **Input and exit codes:** nested launchers, a closed input, `--grace 0`, a daemon with a cleared environment, ranks that ignore each signal, a stalled reader, and a full disk.
- **Places:** a rank stopped for 26 s of a limit of 30; node 0 cut off with the spares; a freeze beside a cut; three freezes in turn; a freeze of node 0, of a replacement, after a long cut and
  with a short one; callers without the option or of another name. A cut of one link alone did not fail the job, so it showed nothing.

## The tests that the fixes changed

| Group | Judgement |
|---|---|
| Names, secrets and stages added in `faults`, `shortage` and `launch` | As strict. No limit, load or seed changed. The label `lane` changes only what runs beside a test. |
| `--replacement` added; `TakesTheLostMachinesCommandWithoutTheOption` turned into its opposite | They asked for behaviour that has ended. |
| `lineup_test`, `rejoin_host_test` | As strict, but for an unchanged assertion in `OneWhoseRanksAreBusy*`. Its caller was no replacement, so it had become empty. **Restored** with a spare. |
| Exit codes after signals and leftovers; the warning of no secret | Ended behaviour. Where a test of the launcher told by the code how its ranks had ended, it checks the summary. |
| `test_a_helper_that_had_ended_before_is_no_filter`, deleted | Only its helper's death by USR1 has become a failure. **Restored** with TERM. |
| `FrozenLauncher.HasAllItsTime*`, `test_a_frozen_machine_has_most_of_a_short_limit` | Stricter than what they replace: the spare must still get in, and not early. |
| Marked tests, deleted or unmarked | Seven have plain tests. Three asked for what has been decided otherwise: one name is one job, a killed leftover fails it, and a freeze beyond the limit is a loss. |
| `Cut.ForGoodDuringASecondPauseIsALoss` | [The test was wrong](bugs/cut-after-a-kernel-took-all.md), and hides no hang. With 64 MiB buffers we resumed the peer 5 s after the cut. Over all five transports it got the whole frame, and its answer brought the loss. |

# Leftover variables made a job of every rank

**Showed.** With `RANK=0`, `WORLD_SIZE=1` and `MASTER_ADDR` in the environment, `mpiexec -n 3` gave three jobs, each with its own input as
the sum.

**Cause.** The first launcher whose variables were found was believed. A larger job finds a wrong size when it meets, but a job of one meets
nobody.

**Fix.** A job of one is refused if any launcher's variables say more, whichever way it was found, and under `--max-restarts` too. The
exception is a launcher that only started the nearer one, as in `srun latecomer run -n 1` or `mpiexec torchrun`. The environment is the same
for both orders of nesting, so we look for an ancestor that had the one launcher's variable and not yet the other's. A caller's own allgather, and so
PyTorch, states its own size and is not checked.

A second reading found two things. `WORLD_SIZE=1` without `RANK` still split `srun --mpi=none -n 3`. It now overrules only an allocation, or
a launcher that started the script which set it. And the rank of `srun latecomer run -n 1` was refused in a process namespace of its own,
where it sees no ancestor. Our launcher now takes the other launchers' sizes out of a lone rank's environment.

**Test.** `launch.JobOfOne.*` and `launch.OtherLauncher.*`.

**Cost.** A script that sets `RANK=0 WORLD_SIZE=1` on purpose under a larger launcher is refused, and told to use `latecomer run -n 1`. So
is a nested job of one whose launcher is not ours and is hidden by a process namespace, and so is `srun -n 3 env WORLD_SIZE=1`.

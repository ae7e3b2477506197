# Leftover variables made a job of every rank

**Showed.** With `RANK=0`, `WORLD_SIZE=1` and `MASTER_ADDR` in the environment, `mpiexec -n 3` gave three jobs, each with its own input as
the sum.

**Cause.** The first launcher whose variables were found was believed. A larger job finds a wrong size when it meets, but a job of one meets
nobody.

**Fix.** A job of one is refused if any launcher's variables say more, whichever way it was found, and under `--max-restarts` too. The
exception is a launcher that only started the nearer one, as in `srun latecomer run -n 1` or `mpiexec torchrun`. The environment is the same
for both orders of nesting, so we look for an ancestor that had the one launcher's variable and not yet the other's.

A second reading found two things. `WORLD_SIZE=1` without `RANK` still split `srun --mpi=none -n 3`. It now overrules only an allocation, or
a launcher that started the script which set it. And the rank of `srun latecomer run -n 1` was refused in a process namespace of its own,
where it sees no ancestor. Our launcher now takes the other launchers' sizes out of a lone rank's environment.

A third reading took up callers with their own allgather, which were believed. But PyTorch reads its size from the same leftover. To refuse
every size of one under a larger launcher would be wrong, since a job over `MPI_COMM_SELF` and a subgroup of one are legal. So it is refused only
if the process inherited `WORLD_SIZE=1`, and that was there before the larger launcher. A script, a launcher or the program itself may still set it
afterwards. A size of one that a caller has from elsewhere is its own word, and nothing tells it from one that is meant.

**Test.** `launch.JobOfOne.*` and `launch.OtherLauncher.*`.

**Cost.** A script that sets `RANK=0 WORLD_SIZE=1` on purpose under a larger launcher is refused, and told to use `latecomer run -n 1`. So
is a nested job of one whose launcher is not ours and is hidden by a process namespace, and so is `srun -n 3 env WORLD_SIZE=1`.
A caller that means its size of one, as the MPI shim does for an MPI job of one, is refused if it has such a leftover too.

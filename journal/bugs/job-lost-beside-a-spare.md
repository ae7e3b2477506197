# A job was lost beside a healthy spare

**Found by** independent testers (models) of the tools and of recovery.

**Showed.** A dead spare kept the next away. A spare for node 0 that tired was not started again. A host that was lost at the start, lacked the program or could not reach node 0 got no spare. Another job took an idle spare's port.

**Cause.** States in `tools/hosts/places.cpp` had no way out, and the command heard nothing of a launcher before its ranks. The port was reserved only against those who do not name it.

**Fix.** The states are one table, in `places.hpp`. Launchers report whether node 0 answers them. Spares take turns, and one that comes before the founding is a founder that may also take a place until the first world,
so the command need not know whether the job was founded meanwhile. The port has the guard of `KeptPort`.

**Tests.** `launch.SpareLosses.*` plays 400 seeded sequences of four losses against a model of the launchers. `launch.SparesAtTheStart` uses real ssh.

## Two more faults of the same files

- **Stopped ranks kept the command for ever** in a job with restarts, which has no tree to tell of an end elsewhere. The command now tells the launchers when a node has ended that no spare will replace.
  Launchers that were started by hand have [their own way](launchers-by-hand-never-return.md). Test: `a_rank_that_is_left_stopped_is_killed_in_a_job_with_restarts_too`.
- **`--hosts slurm` gave a host one task's cores,** or did not start, because `srun` reads the allocation's variables as options. They are kept from it, and given to the ranks.
  Test: `a_hosts_ranks_have_the_cores_of_all_its_tasks`. Those for GPUs, and Slurm after 22.05, were not run.
  We read Slurm's source from 23.02 to the start of 27.05. Only cores for a task or a GPU outvote `--whole` there, and all variables that set those, or that clash with our options, are among the ones kept from `srun`.

**Cost.** None is known. Nothing was timed.

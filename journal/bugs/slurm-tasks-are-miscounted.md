# `--hosts slurm` started more ranks than the job had tasks

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** `sbatch -N2 -n3 --ntasks-per-node=2` gave four ranks, where `srun` starts three.

**Cause.** There `SLURM_TASKS_PER_NODE` is only a limit.

**Fix.** The last hosts get fewer, down to one each, until the sum is `SLURM_NTASKS`. If that cannot be, as with `-m arbitrary`, the command asks for `-n`.

**Test.** `test_a_limit_on_each_hosts_tasks_adds_no_rank` in `launch.HostsOfSlurm`, which failed before.

**Cost.** None.

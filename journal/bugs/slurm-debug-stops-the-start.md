# With `SLURM_DEBUG` set, `--hosts slurm` started nothing

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**Showed.** "cannot start on" every host.

**Cause.** `srun` takes that variable for `--verbose`, and refuses it beside our `--quiet`.

**Fix.** It is kept from our `srun` and given to the ranks, as the variables of a step are.

**Test.** `verbose_steps` in `launch.HostsOfSlurm`.

**Cost.** It shows nothing of our own steps.

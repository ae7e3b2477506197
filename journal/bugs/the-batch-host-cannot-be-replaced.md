# Under `sbatch`, the first host's loss ends the job beside a spare

**Found by** a reader (a model) of the manual. It is still open.

**Cause.** Slurm runs the script, and so the `--hosts` command and every `srun`, on the first host, which is also node 0.

**Tried.** We made that host the spare, by listing it last, on four emulated hosts with Slurm 22.05 and `--no-kill`. When it lost power, the three ranks ran to their end.
But none of their output reached the job's file, and ten seconds later the job still had no exit code. No spare could have been sent either. That is worse than a failure, so the order stays.

**Why no small change will do.** To run the command on another host only moves the one machine that must not fail, and Slurm still takes the output and the exit code from the script on the first.
A standby command would have to take over the daemons without their `srun`, and write the job's file itself. It could still not give the job an exit code.

**Test.** `a_spare_replaces_node_0_under_sbatch` stays marked. `salloc` on a login node avoids the problem.

**Cost.** None, since the product is unchanged.

# A machine of the next job took a place in a running one

**Showed.** Every machine ran a script of two jobs with `--max-restarts`. One launcher of the first was killed, its script went on, and the
launcher of the second took its place. All ranks got `LC_OK` with sums that mixed the two jobs. An independent tester of the operator's tools found it.

**Cause.** A job took any new launcher that had its secret for a replacement.

**Fix.** A job remembers a hash of each founder's program and arguments, and a new launcher takes a place only with the same. That holds for
node 0 too. Any other waits for a new job, or is refused if it has `--replacement`. Restarted ranks were never at risk: they come through their own launcher.

Founders compare their Slurm allocations, if each has room for the whole job. A launcher from another such allocation is turned away, and the job waits on for its own.
Smaller allocations may still make up one job, and a replacement may come from any.

Steps of one allocation are compared likewise, if each has room for the whole job. Such a step is no replacement either, unless it says so: one machine is replaced by an `srun` for one machine.

**What failed.** Two cases are left where jobs are not Slurm steps of their full size, and such jobs need a port or a secret each.

- The next job has the very same command, and differs only in its files or environment. Running the lost machine's command again is how it is
  replaced, so the job sees the same in both cases, and no rule can tell. Nor can files and environment be compared: they differ between machines anyway.
  We tried to require `--replacement`, and undid that. It took away a documented use on which scripts rely, and fault tests had to be changed to pass.
- The first job has not formed yet. If a machine drops out before it has called, its launcher of the second is a founder like the others. We wrote the
  comparison of founders' commands, and ran it. It kept the two jobs apart. It also refused every job whose machines have programs or arguments of their own, so our
  tests of those failed or waited in vain, and we undid it. No finer rule exists: `first` on node 0 with `second` on node 1 is such a job, with the very same
  commands, environments and packets as the mixture. Only its owner's intent differs.

A scheduler's numbers settle no more. A script that runs on each machine has one step for all its jobs, while one job that is started with an `srun` for each machine has many steps.
And a lost machine is often replaced from another allocation.

**Test.** `launch.Restarts/JobWithAVacancy.*`, `bootstrap.Launchers.ThoseOfTheNextJobTakeNoPlaceInThisOne`, `launch.Launchers.OfTwoAllocationsFormNoJob` and `FormAJobFromSmallAllocations*`, `OfTwoStepsFormNoJob`, `FormAJobFromAStepEach`,
`launch.Restarts.TheNextStepTakesNoPlaceButAReplacementDoes`. These set Slurm's variables themselves. `launch.NextJobOpenBugs` shows what is left.

**Cost.** A replacement must spell its program and arguments as its predecessor did. A launcher's Presence carries the hashes: 24 bytes, and
12 more for each machine whose command differs from the one before. A Join has 16 bytes for the allocation and step. One job across two that could each hold it must unset `SLURM_JOB_ID` and `SLURM_STEP_ID`.
Start-up's version is now 4.

# Two jobs with one address and secret mixed

**Showed.** A machine dropped out of a script's first job, and its launcher of the second joined the first: as a founder, or in a lost machine's place if the command was the same.
Ranks at `MASTER_ADDR` mixed even when Slurm or torchrun said that they were of two jobs. Inputs of 1 and 10 summed to 11, with `LC_OK`.

**Cause.** Nothing named a job. [The earlier fix](next-job-takes-a-place.md) guessed from commands, and looked at Slurm only between launchers. It left these cases because every rule
refuses something that works.

**Fix.** The safe default wins. Whatever meets at a rendezvous has a name or does not start (`bootstrap/job_name`). The name has all that is present of `LATECOMER_JOB`, torchrun's id, and Slurm's
allocation and step, and the host compares it. Only `--replacement` takes a place. Ranks at PyTorch's store compare what names they have.

A founder can miss its Admission, and then calls a job that has begun. It says that a call of its has broken, and on that it is let in until the job's first world.

**Options that lost.** These were reasoned, and not built here.

| Option | Why not |
|---|---|
| The first part that is present is the name | A `LATECOMER_JOB` in a profile would mix two steps that Slurm tells apart. |
| The name goes into the key | A replacement's step differs, so it could not call. And a wrong name would look like a wrong secret. |
| A mark in the home for each used name | It refuses a read-only home and a plain second run, and misses a machine that never ran the first. |
| An allocation alone is a name | A batch script's jobs, with an `srun` for each machine, would share it. |
| The allocation is no part at all | Two such scripts with one `LATECOMER_JOB` would mix on a shared head node. |
| Any launcher gets in until the first world | A job may prepare for minutes before `lc_init`, and the next job's machine could take a place meanwhile. |
| The host remembers its founders' ids | A host that dies among its Admissions takes the list with it. |
| Delete the comparison of commands altogether | It tells no jobs apart any more. But a mistyped replacement would take the place, and fail every survivor's rejoin. |
| PyTorch's ranks need a name | The store is PyTorch's rendezvous, and every program that uses `mp.spawn` would stop. |

**Test.** `launch.JobNames.*`, `launch.Launchers.OfTwo*`, `launch.Restarts/JobWithAVacancy.*`, `bootstrap.Launchers.AFounderWhoseAnswerWasLost*`, `torch.Store`.
They set Slurm's and torchrun's variables themselves. Tests that asked for a place without the option were replaced by their opposites, and the fault tests' replacements pass it.

**Cost.** A job of several machines that no scheduler names must set a variable. What the user gives one name is one job, also by mistake. A Join has 24 bytes for the name, and start-up's version is 6.

**A step without its allocation, found by a second tester.** With only `SLURM_JOB_ID` unset, `SLURM_STEP_ID=0` passed as a name, though every allocation has such a step. A step counts only with its
allocation's id. `launch.JobNames.AStepIsNoneWithoutItsAllocation` failed before.

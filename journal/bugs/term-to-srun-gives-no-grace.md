# A TERM that reached `srun` killed the ranks without grace

**Found by** the developer (a model) of [the fix for batch signals](batch-signals.md).

**Showed.** TERM to every process of the command's machine killed all ranks at once, so none saved its state.

**Cause.** `srun` asks for TERM and HUP though it has inherited them ignored, and answers with KILL for its step. Making it an orphan hides it only from those who walk our descendants.

**Fix.** A small library is preloaded into our `srun` alone, and keeps the ranks' signals from its `sigwait` and `sigaction`. Slurm's newest source has `--ignore-signals`, which 22.05 lacks.

**Test.** `to_srun_too_as_where_slurm_signals_a_control_group` in `launch.WarningsOfSlurm`, on 22.05. For later versions we only read the source.

**What failed.** At first the library also swallowed the INT by which `srun` ends its own thread, so `srun` outlived its step (`srun_still_ends_with_its_step`).

An independent tester (a model) also found that a silent host's step outlived the command, which only killed its `srun`. It now has that end the step first (`a_silent_hosts_step_ends_with_the_command`).

**Cost.** One more library to install.

# A spare destroyed a split's last copy, or waited 90 s for nothing

**Found by** independent testers (models) of recovery and of the tools.

**Showed.**

- A rank of one replica was restarted, and before the restore its partner was cut off for 6 s. A spare took that place, and the replica began again at step 0.
- A loss of power cost three quarters of the rejoin's limit if a save had not been waited for, if a manager held a stale copy, or if a second host fell silent just after the verdict.

**Cause.** The launcher had a rule of its own. It was content with any whole checkpoint, and knew of none whose copies were all absent. But it wanted every copy that it saw to be whole, and saw none while a request was open. And it wanted a verdict on each host.

**Fix.** Ranks report their [marks](../which-checkpoint-is-newest.md), also restarted ones and beside an open request. Each mark's checkpoint must be whole, unless another follows it.
Under `--spares`, in a job with a checkpoint, silence for `LATECOMER_TIMEOUT` counts as blame.
The first form of that still held the second place if the first had been granted meanwhile, which its own test showed in one run of three.

**Tests.** `checkpoints.HistoriesOfMachines`, `bootstrap.Stock.*` and `launch.SparesAndState`.

**Cost.** Under `--spares`, a living host that is cut off for over 2 s during a rejoin can now lose its place if the checkpoint is whole without it.

**Left.** State that a program keeps beside `lc_save` is not seen, so a cut of two hosts can still destroy it.

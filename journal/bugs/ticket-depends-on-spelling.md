# A second job ran beside the first if machines spelled the rendezvous differently

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Node 0 was given `0.0.0.0`, and node 1 its host's name. Node 0 died, and the same commands started a second job beside the living node 1. Also, a step of Slurm was refused for the ticket of an earlier step.

**Cause.** A ticket's range came from the address's text, and the step was no part of it.

**Fix.** Node 0's Welcome has its spelling, and each launcher holds the ticket under both. A job that a step keeps apart does not wait. Since two jobs can now hold tickets in one range, a replacement remembers all that it sees at first.
To leave the host out of the range would have been simpler, but jobs of one name at different hosts would then take turns.

On NFSv3 a dead machine's lock stays (by reading). Nothing tells that from a machine that is cut off, which is what tickets are for. The error now names the file to delete.

**Tests.** `however_the_machines_spell`, `a_step_of_slurm_waits_for_no_other` and `the_error_names_the_file` in `launch.Tickets`. All failed before.

**Cost.** Eight bytes in two messages, and a second lock.

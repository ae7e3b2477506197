# Launchers that were started by hand never returned

**Found by** independent testers (models) of the tools and of recovery.

**Showed.** With `--max-restarts`, a stopped rank kept its launcher for ever after the others had ended. An MPI program without our library did the same if another machine fell silent, or its launcher's death showed as a reset.

**Cause.** A job with restarts had no connection that told of its end. In an MPI job, only an orderly close counted.

**Fix.** A launcher whose ranks have finished, or have given up on the others, says so on its tether, and node 0 passes that on. An MPI job ends when a neighbour has been silent, or reset and not mended, for 15 times `LATECOMER_TIMEOUT`.
Jobs that have called `lc_init` are exempt, since their survivors hear of the loss and may go on.

**Why not sooner.** MPI's own connections outlast outages, and [two shorter rules](lost-launcher-hangs-mpi.md) ended healthy jobs. So the test that asks for 5 s stays marked.

**Tests.** `launchers_by_hand_kill` in `launch.Remains`, and `launch.LongOutages`.

**What failed.** At first that word held for good, and a second tester had a job killed for a pause after a spare had saved it. A new world withdraws it (`but_not_once_the_job_has_gone_on`).

**Cost.** A plain MPI job no longer outlasts an outage of over 30 s between its launchers, unless the timeout is raised.

**After the loss of node 0,** nobody tells the other launchers. If its tether was closed in good order and it had half of the ranks, nobody can replace it, so they take the job for over (`that_nobody_can_replace`).

**What is left.** Any other node 0 may be replaced, for as long as some survivor's rejoin waits, and that limit is the program's. The stopped ranks may then be resumed with the only copy of their state.
Until that replacement calls, their launcher sees the same as if all the others had died. So no time limit can end the one job without destroying the other. A silent node 0 may also be merely cut off from a suspended job.

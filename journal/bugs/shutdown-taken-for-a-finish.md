# A host that was shut down got no spare, if its ranks had the signal first

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Ranks exited with 0 at TERM, 0.1 s before the host's other processes got it. The job was lost beside an idle spare.

**Cause.** A signal within 1 s withdraws a finish, but only the launcher did that, and it had already ended.

**Fix.** The command does so too, when the daemon reports its own signal.

**Test.** `only_the_daemon_left` in `launch.SparesAndFiles`.

**Cost.** The other hosts hear 1 s later that a node has finished, and so may kill stopped ranks that much later.

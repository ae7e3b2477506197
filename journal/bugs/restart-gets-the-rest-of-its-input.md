# A restarted rank got the rest of its input, in four more ways

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** A rank crashed after 40 of 100 lines, and its restart summed 4230 for 5050, with exit code 0. The input was a named pipe that the launcher had inherited by `3<>`, one that a container had at another path, an inherited socket, or a file that cannot seek.
Our own tests then showed the same for a terminal, and for a pipe that is the standard input and is opened again.

**Cause.** The launcher looked for known dangers.

**Fix.** It has [a list of what is safe](../safe-restarts.md).

**Tests.** `launch.RestartsAndInput`, from `a_pipe_that_the_job_has_inherited_both_ways` on. `test_ranks_are_restarted_below_*` show that jobs under ssh and Slurm still restart. The file that cannot seek has only the tester's script.

**Cost.** No rank is restarted while a socket is inherited, even an idle one. Nor is rank 0 once it has read the terminal.

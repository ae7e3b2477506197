# Output was lost, and the exit code was 0

**Showed.** `latecomer run ... > >(gzip > log)` left an empty log. Output to a full disk was dropped without a word, by `run` and by the
other commands, and so was the end of a recording.

**Cause.** The launcher's last sweep killed all its children, among them those that it had inherited from the shell. The relay took every
error for a reader that had left. Nobody checked standard output at exit, or a recording's writes.

**Fix.** The launcher neither signals nor waits for processes that were below it before the job. A failed write is a message and exit code
1, unless a rank has a code of its own. Every command checks standard output as it ends. A recording that cannot be begun fails `lc_init`.
One that fails later says so and stops, and the program goes on, since its results are not at stake.

A second reading found that the last rows still failed silently if the program exited with a communicator open. They no longer do.

A third reading found two more ways to lose output and exit with 0. The launcher put a writable `/dev/null` in place of a closed stream (`>&-`).
It is now read-only, so writes fail and are reported. The ranks go on, as they would without a launcher. And a recording that was cut short
left the exit code alone. Ranks now mark a file of the launcher's, which exits with 1. The rank itself does not fail: `mpirun` would kill the others,
`--max-restarts` would run it again, and a legal MPI program would fail under the shim. So under other launchers, or if the rank cannot open the launcher's
descriptors, there is only the message. The summary at exit goes to standard error, and is treated as any other output.

**What failed.** For other launchers we wrote an exit handler that turned code 0 into 1, and ran it under `mpirun`. That killed rank 0, which was still saving the results after `MPI_Finalize`:
a lost recording became lost results. An error from `lc_comm_free` ends the same way in every program that checks it, and those launchers take no word from a rank but its exit code. We undid it (`launch.ExitCodeOpenBugs`).

**Test.** `launch.Output.*`.

**Cost.** `latecomer run ... | head` now says that output was lost, and exits with 1 if the ranks did not notice. So does a job that writes to standard
error under `2>&-`: use `2>/dev/null`.

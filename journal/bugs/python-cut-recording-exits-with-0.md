# A Python rank whose recording was cut exited with 0 under other launchers

**Found by** a developer (a model), as what was left of [an earlier fix](no-exit-code-under-other-launchers.md).

**Cause.** Python dropped the status of its last free, on purpose: a rank that fails makes `mpirun` kill those that still save their results.

**Fix.** The exit code becomes 1, but only after the collective free at the exit, when every rank's program has ended. So that there is one, `free()` leaves a job's last communicator to the exit if any rank's recording is cut.
To raise in `free()` would lose the results that a program saves after its `with` block.

**Left.** A script that runs after its rank's Python can still be killed. So can a rank, if another's disk had room for all but the end mark.

**Test.** `report.CutInPython`, which was marked as expected to fail.

**Cost.** `free()` waits up to 0.1 s for the recording's disk. After a cut, the ranks wait for each other at the exit.

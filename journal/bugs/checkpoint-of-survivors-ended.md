# The shim ended a job whose survivors were writing a checkpoint

**Showed.** With an error handler, two survivors used a window and a file of their own, and one waited for the other. The job was ended, and
the file was left empty.

**Cause.** [An earlier fix](loss-misses-mpi-calls.md) watched every window and every older shared file, whoever its members were.

**Fix.** The shim notes the members, and a call counts as stuck only if one of them is lost. Without a quorum, all ranks of other nodes count
as lost. Reads and writes at the shared pointer need no other rank, and are not watched.

**Test.** `test_survivors_may_wait_for_each_other_on_their_own_file_and_window` in `tests/mpi/whole_step_test.py`.

**Cost.** With a handler, three short locks for each such call. [A second loss](second-loss-under-the-shim.md), among those members, at first did not reach it.

# Under the shim and from C++'s destructor, a cut recording gave no error

**Found by** a developer (a model). It was a known issue of f3f81d39.

**Showed.** Under `mpirun`, a recording filled its disk. There was a message, and the job exited with 0.

**Cause.** Neither passed the status of the last `lc_comm_free` on, since [a rank that fails has the others killed](no-exit-code-under-other-launchers.md), perhaps as they save their results.

**Fix.** If any rank records, `MPI_Finalize` asks whether any recording is cut. If so, all ranks keep a communicator until they exit, and wait for each other there. The rank then exits with 1.
C++'s destructor makes the exit code 1, as a C program would on that status. Ranks in other languages free their communicator, so it cannot wait for them.

**Tests.** `report.CutAtExit`.

**Cost.** One exchange of letters in `MPI_Finalize` of a recorded job. Under ULFM, or if only the end mark does not fit, the rank exits with 1 without waiting. A C++ rank that saves results after its last communicator is gone can be killed by `mpirun`.

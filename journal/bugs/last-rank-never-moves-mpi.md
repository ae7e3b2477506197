# Under the shim, a transfer stood still on the rank that came last

**Showed.** An independent tester of the bindings opened a receive on the slowest rank, and then made one sum a step until the sender saw it end. Without the shim that took three steps. With it the loop never ended, under both MPIs.

**Cause.** A call that we take moved MPI only while it had to wait. The rank that comes last never does.

**Fix.** Every call that we take lets MPI move once.

**Test.** `PointToPoint.ATransferMovesOnARankThatNeverWaitsForItsSums`.

**Cost.** One probe for each such call, which was not timed.

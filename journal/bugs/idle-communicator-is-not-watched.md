# Nobody watched a blocking call on a communicator that had been idle

**Found by** an independent tester (a model) of the core's data path.

**Showed.** After some sums on a duplicate, calls that differed on the world hung for ever, and a barrier there ignored `LATECOMER_DEADLINE`.

**Cause.** An engine parks a communicator that is idle, until a rank rings its bell. A short blocking call is played by its caller, and rang none. But only the engine probes for mismatches, keeps the deadline between nodes, and asks who is absent for `latecomer status`.

**Fix.** Every entry rings the bell. A short call still does not wake the thread, which looks within 0.1 s anyway.
Ringing only before a rank sleeps would have left out those that spin or test.

**Tests.** `runtime.mismatch_after_idleness`, and `Deadline.HoldsForABlockingCallOnACommunicatorThatWasIdle`. Both hung before.

**Cost.** One load for each short call between nodes.

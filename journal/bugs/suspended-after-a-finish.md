# A suspended job was killed if one of its ranks had finished

**Found by** an independent tester (a model) of the promises. 0bf2be43 does it too.

**Showed.** A helper rank left in good order. Later the other ranks, but not their launchers, were stopped for 16 s, and were killed as "left stopped".

**Cause.** The end of any rank started the launchers' watch for stopped ranks.

**The first attempt.** We let only a failure start it. The tester's job then finished. But where the ranks that run all finish with 0, as the survivors of a frozen rank do, the launcher never returned:
`ARankLeftStoppedIsKilledEvenInsideAScript` and `ANodeThatIsLeftStoppedIsKilled` hung. We undid it.

We then reasoned that a launcher must know that no rank runs anywhere. That was a wrong guess: the survivors know of the loss, and only had no way to say so.

**Fix.** The library notes in the rank's file of stages that a call has failed for want of other ranks, or that it has shrunk. A rejoin takes the note back. The watch starts when a rank ends with a failure or with that note.
The first attempt also missed that other machines heard of every end, in three ways:

| Job | Before | Now |
|---|---|---|
| Without restarts | The tree's `Failure`, which any end causes | A message of its own, `Loss`. A launcher that leaves the tree without a goodbye causes one too |
| `--hosts` | `NodeLost`, once any host had ended for good | Only if a host has also failed, or has finished after a loss |
| With restarts, by hand | "The job is over" on the tethers, or their closing by a node 0 with half of the ranks | A second mark for an orderly finish, which also explains that closing |

**Tests.** `launch.StoppedRanks` plays all three, with either rank as the stopped one. Its two suspensions failed before. Four older tests stopped one rank of a job whose other rank was `true`, which is this very bug.
Their other rank now waits for the stopped one in `lc_init`, and still exits with 0.

**Cost.** Start-up's version 8. If no rank fails or notices a loss, the launcher waits for stopped ranks, as `mpirun` does.
Launchers that were started by hand hear of a loss only through those between them, so not once those have finished.

**The first fix left a case.** Any error of a call noted a loss, also that of `lc_comm_free` on a communicator from before a rejoin. The job then counted as damaged for good, and a suspended rank was killed. A tester found it.
Now the communicator notes its own failure, and not once its world has been rejoined. The test is `so_may_one_that_has_rejoined` in `launch.StoppedRanks`.

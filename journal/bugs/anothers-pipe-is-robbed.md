# A restart was refused for another's pipe, whose writer then died

**Found by** an independent tester (a model) of the operator's tools. It came with [an earlier fix](a-restart-skips-a-ranks-own-pipe.md).

**Showed.** A process outside the job opened a named pipe once for each frame. A rank that never touched it failed between two frames. It was not restarted, and the writer died of SIGPIPE.

**Cause.** The kernel does not say who has closed a pipe, and one without a reader at that instant was taken for the rank's. To see whether it had a writer, the launcher opened it, which lets in one that waits.

**Fix.** If any process waits to open a pipe, or keeps this one open, the restart waits for up to `--grace`. A pipe that is read meanwhile is another's. Only then does the launcher open it, and after a refusal it keeps it open.

**Option that lost** (reasoned). To blame only pipes that the rank was seen with would give a rank that reads briefly the rest of its input again, with exit code 0.

**Test.** `also_one_that_opens_it_only_now_and_then` in `launch.RestartsAndInput`.

**Cost.** That wait, also before a refusal. A reader that pauses for longer than `--grace` still cannot be told from the dead rank, and the restart is refused.

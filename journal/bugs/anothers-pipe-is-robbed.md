# A restart was refused for another's pipe, whose writer then died

**Found by** an independent tester (a model) of the operator's tools. It came with [an earlier fix](a-restart-skips-a-ranks-own-pipe.md).

**Showed.** A process outside the job opened a named pipe once for each frame. A rank that never touched it failed between two frames. It was not restarted, and the writer died of SIGPIPE.

**Cause.** The kernel does not say who has closed a pipe, and one without a reader at that instant was taken for the rank's. To see whether it had a writer, the launcher opened it, which lets in one that waits.

**Fix, in part.** After such a refusal the launcher keeps the pipe open, so the writer lives on for as long as the launcher does.

**What failed.** We let the restart wait for up to `--grace`, and took a pipe that was read meanwhile for another's. The tester's cases passed. A second tester then had two ranks take tasks from one pipe:
the other rank's next read cleared the dead one, whose task was lost with exit code 0. The kernel does not say whether a reader is a rank, so we undid that, and the refusal stays (`opens_now_and_then`, marked).

**Option that lost** (reasoned). To blame only pipes that the rank was seen with would give a rank that reads briefly the rest of its input again, with exit code 0.

**Test.** `kills_no_writer` in `launch.RestartsAndInput`.

**Cost.** That writer no longer waits for its reader, so frames can run together. What is unread when the launcher ends is lost.

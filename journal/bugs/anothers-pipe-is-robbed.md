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

## One rule in place of the look

**Showed.** A reviewer (a model) played that cost. The launcher let the waiting writer in, its write succeeded, and the frame never reached the stranger's reader.

**Cause.** We opened a suspect pipe only to excuse it: one without data or a writer allowed the restart.

**Fix.** No pipe is opened. No rank is restarted while a named pipe exists that a rank was seen to read, or that the job names. One in the working folder counts once anybody has read it.
Gone are the look into the pipe, the search for other readers, the times of birth and access, and the book of which rank had which pipe; 90f3ae10 has them.
That also ends the loss of [a task from a pipe that another rank keeps open](a-restart-skips-a-ranks-own-pipe.md).

**Options that lost** (reasoned). To pass over the working folder would let a program that opens `./in` briefly skip input again. To count every pipe there would let an idle one in a home forbid all restarts.
To count a pipe that has been removed would leave a script that feeds its own no way to be restarted, though nobody can open that pipe again.

**Tests.** `takes_nothing_from_a_writer`, `another_rank_keeps_open` and `only_if_it_has_removed_that` in `launch.RestartsAndInput`.

**Cost.** More refusals: for a pipe that is named for output, one that only another rank reads, and one that the script feeds itself and leaves in place.

**What is left** is a limit, and stands in the guide: a pipe that is neither named nor in the working folder at the start, and is open only between two looks. `torchrun --max-restarts` skips that input too.

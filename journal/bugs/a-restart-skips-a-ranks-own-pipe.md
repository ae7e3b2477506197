# A restarted rank got only the rest of a pipe that it had opened

**Found by** a reader (a model) of the journal, where it stood as a limit of [an earlier fix](a-restart-loses-piped-input.md).

**Showed.** A rank read a line from a named pipe and was killed. Its restart took the second line for the first, and the exit code was 0.

**Cause.** The launcher knew only of pipes that it had inherited, or that were a whole word of the command.

**Fix.** It notes the named pipes that a rank has open whenever it looks at the rank, and inotify tells it of readers of those in the working folder, the environment, the command and its script.
If such a pipe still has data or a writer once the rank's processes are gone, the restart is refused. A pipe that the script feeds itself has neither, and its rank is restarted.
The looks used to become ever rarer. They now level off at four a second, or at a thousandth of a core.

**Options that lost** (reasoned). A seccomp filter or `ptrace` would see every `open`, but both disable setuid programs such as container starters, and the latter also debuggers. fanotify names the process only to root.

**What failed.** A second tester had a restart refused for another rank's pipe, just after that rank's own restart. A pipe now stays its rank's, and one that some process still reads is nobody else's.

**Tests.** `nor_does_a_pipe_that_the_rank_finds_by_itself` and the three after it, in `launch.RestartsAndInput`.

**Cost.** Those looks. With restarts, one listing of the working folder, and a `statx` for each word with a slash. A writer that serves the whole input again to each reader cannot be told from one that goes on, so its rank is refused too.

**What is left.** A pipe that is named in none of those places, or is opened for writing too, and that is open only between two looks. `launch.InputOpenBugs` has a marked test, and [tracing](tracing-a-ranks-script.md) was tried.

## Two more, by an independent tester (a model) of the operator's tools

**A pipe that the script makes** was not watched, since the folder was listed only before the ranks started. A restart now suspects a new pipe that the job names, if its time of access is after its birth (`made_after_the_start`).
That costs a `statx` for each path of the script and each word after a `mkfifo` (every word at first, which took a tester 6 s beside 200 input files), and needs a file system that keeps both times. At first any new pipe in the folder counted, and a tester of the fix had restarts refused for a stranger's semaphore (`never_names`).
A monitor that holds such a pipe of the job's open both ways still has restarts refused. It looks just like the feeder of the lost task, so we kept the refusal.

**A pipe from which several ranks take tasks** is cleared because another rank has it open, so a dead rank's task is lost. We tried to suspect it all the same. The tester's case then passed, but no rank could be restarted once another
had opened its own pipe twice, and `or_another_rank_reads_it` hung. The launcher sees the same in both: a close by nobody that it knows, and another rank with the pipe. We undid that (`another_rank_keeps_open`, marked).

**Since then** [one rule](anothers-pipe-is-robbed.md#one-rule-in-place-of-the-look) has replaced these cases, and their marked tests.

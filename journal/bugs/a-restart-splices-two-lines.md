# A restart spliced two processes' output into one line

**Showed.** An independent tester of the operator's tools killed a rank that printed through stdio. Its last half line and its successor's first line came out as one, with a number that nobody had printed. The tester also noted that a restarted rank 0 found its input file at the end.

**Cause.** A rank's processes share their streams, and nothing marked where one ended and the next began.

**Fix.** At a restart the relay notes how many bytes each pipe has taken, and ends an unfinished line there. So the launcher does not wait for a stalled reader, and the order is kept. An input file is put back to where it was when the launcher started.

**Test.** `launch.Output.OfARestartedRank*`.

**Cost.** Binary output gains a newline at a restart, as it does when another rank writes. Input from a pipe cannot be read again.

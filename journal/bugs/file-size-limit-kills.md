# A file that reached `ulimit -f` killed its writer

**Showed.** Ranks died of SIGXFSZ when their recording reached the limit, and so did the launcher when its output did. An independent tester of the
operator's tools found it.

**Cause.** A write that begins at the limit raises that signal before it fails. The one test of this case ignored the signal.

**Fix.** A recording compares its length with the limit before each write, since the program's signals are not ours to block. The launcher blocks
the signal, as it does SIGPIPE. Both then report the loss as for a full disk.

**Test.** `launch.Output.BeyondTheLimitOnFileSizeFailsTheJobButKillsNoLauncher`, and `OfARecordingThatIsCutShortAtExitIsReported`, which no longer ignores the signal.

**Cost.** Two system calls for each buffer of a recording.

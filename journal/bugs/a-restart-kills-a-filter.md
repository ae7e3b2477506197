# A restart killed the rank's output filter

**Showed.** A rank's script wrote its log through `xz`, crashed, and was restarted. The end of the log was lost, what followed could not be read, and the exit code
was 0. An independent tester of the operator's tools found it.

**Cause.** Before a restart, the launcher killed all that the rank had left, without asking what it was.

**Fix.** It spares what reads a pipe, unless that has called `lc_init` or runs a program that has. With the rest gone, a filter reads to the end and finishes. The
restart waits for that, as the new filter may append to the same file. After `--grace` the filter is named and killed, and the exit code is not 0. The
launcher serves signals and other ranks meanwhile.

**Test.** `launch.RestartsAndFilters`.

**Cost.** A restart is later by the time that the filters need, up to `--grace`. A leftover that reads a pipe and never ends costs all of that, and the exit code, as at a job's end.

**What failed.** Nothing.

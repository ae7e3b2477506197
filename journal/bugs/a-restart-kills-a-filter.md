# A restart killed the rank's output filter

**Showed.** A rank's script wrote its log through `xz`, crashed, and was restarted. The end of the log was lost, what followed could not be read, and the exit code
was 0. An independent tester of the operator's tools found it.

**Cause.** Before a restart, the launcher killed all that the rank had left, without asking what it was.

**Fix.** It spares what reads a pipe, unless that has called `lc_init` or runs a program that has. With the rest gone, a filter reads to the end and finishes. The
restart waits for that, as the new filter may append to the same file. After `--grace` the filter is named and killed, and the exit code is not 0. The
launcher serves signals and other ranks meanwhile. A process shows that it has called `lc_init` by an empty file in memory that it holds. The launcher
notes the rank's end in the file of its stages before it looks for those, and `lc_init` reads that note after it has shown itself. So an old program is killed or refused, and never joins.
The program notes its own input in that file too, since a helper that has inherited this pipe is no filter. The same tester showed one that held a restart up and failed the job.

**Test.** `launch.RestartsAndFilters`.

**Cost.** A restart is later by the time that the filters need, up to `--grace`. A leftover that reads a pipe and never ends costs all of that, and the exit code, as at a job's end.
Under `--max-restarts` a program holds one more descriptor.

**What failed.** The first fix knew a program by its heap, which is made only once all ranks have come. A tester of the fix gave the program a here-string, and killed
its script while it waited in `lc_init`. It was spared and joined the job, which then failed though it used to recover. One case is left, with a marked test: a program that
reads a pipe, outlives its script, and takes longer than `--grace` to reach `lc_init`. It looks just like a filter that is stuck, so the job recovers late and exits with 1.
So does a helper with another pipe than the program's, such as a here-document, as a second tester showed.
Both are regressions. We kept the fix, since they are loud, and the loss of output was silent. Killing such a process unreported would hide that loss again.

# A machine of the next job took a place in a running one

**Showed.** Every machine ran a script of two jobs with `--max-restarts`. One launcher of the first was killed, its script went on, and the
launcher of the second took its place. All ranks got `LC_OK` with sums that mixed the two jobs. An independent tester of the operator's tools found it.

**Cause.** A job took any new launcher that had its secret for a replacement.

**Fix.** A launcher either founds a job or, with `--replacement`, replaces a machine, and never does the other. That holds for node 0 too. One of
the next job waits for its own, and if it waits in vain, both sides name the option. A replacement that was meant for another job may still be
waiting, so it must also have the program and arguments of the machine that it replaces. A founder whose admission was lost on the way
is remembered by node 0, and comes in as before. Restarted ranks were never at risk: they come through their own launcher.

**What failed.** A job that has not formed yet cannot be protected so. If a machine drops out of the first job before it has called, its launcher of the
second is a founder like the others. With the same command, the machines see exactly what they see in a good start, so no rule can tell. Asking for
equal commands would catch the rest, but would refuse every job whose machines have arguments of their own, and those look just the same. The
same goes for a replacement that has the very command of another job. Such jobs need a port or a secret each.

**Test.** `launch.Restarts/JobWithAVacancy.*`, `bootstrap.Launchers.ThoseOfTheNextJobTakeNoPlaceInThisOne`,
`launch.Launchers.AFounderThatHasMissedItsAdmissionGetsAnother`. `launch.NextJobOpenBugs` shows what is left.

**Cost.** The lost machine's command no longer takes its place without the option, so the fault tests now pass it. 16 bytes in a launcher's
Presence and 8 in an Admission. Start-up's version is now 3.

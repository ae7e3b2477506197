# A machine of the next job took a place in a running one

**Showed.** Every machine ran a script of two jobs with `--max-restarts`. One launcher of the first was killed, its script went on, and the
launcher of the second took its place. All ranks got `LC_OK` with sums that mixed the two jobs. An independent tester of the operator's tools found it.

**Cause.** A job took any new launcher that had its secret for a replacement.

**Fix.** A job remembers a hash of each founder's program and arguments, and a new launcher takes a place only with the same. That holds for
node 0 too. Any other waits for a new job, or is refused if it has `--replacement`. Restarted ranks were never at risk: they come through their own launcher.

**What failed.** Two cases are left, and such jobs need a port or a secret each.

- The next job has the very same command, and differs only in its files or environment. Running the lost machine's command again is how it is
  replaced, so the job sees the same in both cases, and no rule can tell. Nor can files and environment be compared: they differ between machines anyway.
  We tried to require `--replacement`, and undid that. It took away a documented use on which scripts rely, and fault tests had to be changed to pass.
- The first job has not formed yet. If a machine drops out before it has called, its launcher of the second is a founder like the others. Asking
  founders for equal commands would refuse every job whose machines have arguments of their own.

**Test.** `launch.Restarts/JobWithAVacancy.*`, `bootstrap.Launchers.ThoseOfTheNextJobTakeNoPlaceInThisOne`. `launch.NextJobOpenBugs` shows what is left.

**Cost.** A replacement must spell its program and arguments as its predecessor did. A launcher's Presence carries the hashes: 24 bytes, and
12 more for each machine whose command differs from the one before. Start-up's version is now 3.

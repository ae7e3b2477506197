# Root's `latecomer status` read every user's files

**Showed.** By reading: any user could hold files with our name, each of which made it read up to 256 MiB for every generation.

**Cause.** It read all that it could open, and only then chose the jobs to show.

**Fix.** It looks only at the processes of its own user, or of the users whose processes it was asked about.

**Test.** `launch.OtherUsers`.

**Cost.** Asked about one process, it no longer shows a node of the same job that another user runs on that machine.

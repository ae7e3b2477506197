# An earlier job's ranks were played as part of a recording

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Hosts recorded on their own disks, first with two ranks each and then with four. Copied together, old files replaced new ones, and the simulator's hours were wrong.

**Cause.** A rank sets aside only the file of its own place, and nothing in a file named its job.

**Fix.** Each file's first row names the job, and a mix is refused. Each node also sets aside another job's files for other places.
On a shared disk their ranks move them to the same folder, so a rename that replaces nothing cannot take a new file.

**Tests.** `files_of_two_jobs_are_not_played_as_one` and the one before it, in `cli.Recordings`.

**Cost.** The files have one more row, which scripts must skip.

# The `--hosts` command gave up a healthy job

**Found by** independent testers (models) of the tools and of recovery.

**Showed.** An outage of 8 s killed every host if an idle spare was still heard. After an outage of 14 s, a finished job's output was lost. One job's end killed another that shared its ssh, and one reset of ssh ended a job without grace.

**Cause.** Any host's pulse counted as proof that the others were dead, though TCP brings hosts back many seconds apart. A daemon took the end of its input for the command's death. The command killed a remote shell that lingered.

**Fix.** Only a node that has ended is a witness, and daemons that miss the command tell it that they live (`tools/hosts/hearsay.hpp`). To wait as long again as the outage would not have covered a cut of one connection.
Messages are numbered, and a new remote shell joins the old daemon (`redial.hpp`). A killed command is told from a reset by a sentinel, which says goodbye in its place (`shell_process.hpp`).
Our ssh is no master, and a shell whose daemon has ended is left alone.

**Tests.** `launch.Outages` and `launch.ResetsOfSsh`.

**Cost.** One more idle process for each host. A job that finishes without a silent host returns 30 s later. If the command is killed together with its ssh or sentinels, the ranks run for 10 s and their grace.

**What is left.** A host that is cut off from everybody cannot be told from a dead one, so it is still given up, at the times in `docs/hosts.md`. It [keeps its output](given-up-host-loses-its-output.md).

# A host that was given up lost its output

**Found by** independent testers (models) of the tools, as what was left of [another bug](command-gives-up-a-healthy-job.md).

**Showed.** Host b was cut off while its rank printed its result and ended. The command gave it up, and that line was nowhere.

**Cause.** The daemon held the line until the command's confirmation, and ended with it. It also threw away all that ranks printed in their grace, so that they would not wait for a reader.

**Wrong guess.** We had listed this as unavoidable. Giving up is, but the daemon knows what has not been confirmed.

**Fix.** The daemon moves that to a private file (`tools/hosts/held_output.hpp`). It tells the command the name at its start, since it may never be heard again.
A Goodbye to a host that is given up now has the launcher kill the ranks, so that it passes on what it holds.

| Option | Outcome |
|---|---|
| Write only as the daemon ends | It may hear nothing for many minutes, and a batch system kills it first. So it writes once the command is silent and the ranks have ended, or been told to. A command that comes back is served from the file. |
| Write whenever the command is silent | Not built. A job whose command was stopped by Ctrl-Z could fill the disk. |
| Always in `/tmp` | Not built. After a batch job, a user often cannot log in to its hosts. |

**Tests.** `launch.GivenUpBySsh` and `launch.GivenUpBySlurm`. A first version healed the cut and waited for the daemon's end, which took about 45 s: by our reading the Goodbye was lost with the connection, and the daemon waited to be called again.

**Cost.** Files in the working folder, which hold all that ranks print in their grace.

**What is left.** A full disk, a daemon that is killed first, and what a stopped launcher holds.

# A host that was given up saved no long output, and another user could take its files' place

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Four ranks printed 50 kB each during a cut, and exited. The files that the command named were never written. In a folder that all may write, another user made the file first, and the command named that.

**Cause.** The daemon saved once its launcher had ended, which cannot end while its pipe is full. The files had the daemon's name, which `/proc/net/unix` shows.

**Fix.** The daemon saves whenever the command has been silent for 1.5 s, and syncs twice a second. Each file has a random name of its own, and stays until the daemon ends, so that its name is never free again.
If it cannot be written, it moves to the host's `TMPDIR`. A stopped launcher is resumed to kill its ranks and pass their output on, where it used to be killed.

| Option | Outcome |
|---|---|
| Save only once the last rank has ended | A rank that prints more than the pipes hold never ends, and all that it has printed dies with the host |
| Save without a bound | A command that is stopped overnight could fill the job's disk. So running ranks wait beyond 256 MiB a stream. There is no bound once they have ended or been told to |
| Only that bound | A tester (a model) of the fix stopped the command beside a disk with 8 MiB free, and the job's own results no longer fitted. So all hosts together now take an eighth of the free room, and then go on in their own folders |
| Make the files at the start | Two files for each host in the working folder, left behind by every kill |

**Tests.** Five in `launch.GivenUpBySsh`, from `keeps_more_than_the_pipes_hold` on. All failed before.

**Cost.** After an outage, empty files stay in the working folder until the job ends. A daemon waits for that folder's file server while it saves. What it saves counts towards the user's quota.

**What is left.** A daemon that is killed before it has saved, and two full disks.

# Two jobs of one name ran side by side, or mixed

**Showed.** Three ways, each with one name, address and secret.

- All machines of a job that was cut off were started anew without `--replacement`. They ran as a second job beside it.
- A replacement that its job had not needed waited on, and took a place in the next job.
- A launcher that was started by hand, or left over, became a node of a job under `--hosts` whose user had set `LATECOMER_JOB` and the secret.

**Cause.** The name was all that told jobs apart, and the user chooses it. [The](two-jobs-mix.md) [earlier](replacements-start-a-second-job.md) [pages](next-job-takes-a-place.md)
argued that no rule can do better. They looked only at commands and packets, and took a shared file for a service that is cut off too. It need not be: a job's network can fail while the home's works.

**Fix.** Each job has a *ticket* that the user does not choose, wherever its machines can be handed one.

| Start | Ticket |
|---|---|
| `--hosts` | The command draws a number, and it is a part of each launcher's name. |
| One step of Slurm | The step's id, which was compared already. |
| Launchers that share a home, also under Slurm | Each holds a lock on one byte of `~/.local/state/latecomer/tickets`. Name, address and secret choose a range, and the job's random id a byte in it. |

Node 0 founds a job only after it has locked the whole range for a moment, so no launcher of an earlier job lives. It waits for that, since a script's next job may begin on node 0 while
another machine ends the last. A replacement remembers the first ticket that it sees, and leaves when it sees another. It looks as it meets node 0, before it asks for a place. That node 0 took its
ticket before it started any rank, so before it could grant one. No message has changed.

## What remains is a job that is started twice on purpose

A start by hand is one command on each machine, in any order, and nothing passes from one to the next. Two cases are left.

**Launchers of two starts fill each place once.** The user means `md 1` on both machines, and then `md 10` on both. Machine 1 never runs its first command, so node 0 of the first start meets
node 1 of the second. Now take a user who means one job, with `md 1` on node 0 and `md 10` on node 1, which the guide allows. The same two commands have run, with the same environments, files and packets. The commands that would
tell the two users apart have not run yet, or never will. So every launcher acts alike for both, and for the second it must start. A ticket that node 0 draws changes nothing: the only node 1 that there is reads it.
To be in this case the user must have given the job's name to two starts. If the commands differ, they must also have given both one `LATECOMER_STAGE`, or run MPI or PyTorch programs, which are not compared.

**No lock of the old job can be seen.** The machines share no home, its locks are local, or the file server has given the old machines up. Then the new machines have the commands, files and packets of
a user who has ended the job and starts it again, and for that user they must start. The two jobs exchange nothing, so each one's sums are right. They can both write the same files, as any program can that is started twice.

Ranks that meet at `MASTER_ADDR` without our launcher have no replacements, and only the first case to gain from. They take no ticket.

## Options that lost

These were reasoned, and not built.

| Option | Why not |
|---|---|
| Node 0 prints a ticket, and the others must pass it | It closes the first case, since only the user knows which start a command belongs to. But a new `LATECOMER_JOB` does the same with less work, and in any order. |
| A file made with `O_EXCL`, and removed at the end | After `kill -9` or a loss of power the job's own command is refused, until somebody removes the file. |
| Founders read node 0's ticket from the file | See the first case. And a machine cannot tell a home that is not shared from a node 0 that is late. |
| A node 0 that finds a ticket becomes a replacement | A script's next job would take a place in the last one. |
| Refuse at once, and do not wait | It fails a script that runs two jobs under one name, whenever node 0 finishes first. |
| The name alone chooses the range | Jobs at different addresses cannot mix, and neither replaces the other. Those with a name from a profile would queue up. |
| A file for each job | Somebody must delete it, which races with the next job's lock. |

**Test.** `launch.Tickets`. Four of its tests failed before: one for each way above, and one with a single living launcher. The others show that the right uses nearby still start.
The marked test `two_jobs_that_were_given_one_name_do_not_mix` played the first case exactly, so it asked the impossible. It now shows that those two commands are one job. Nothing was run on NFS or Lustre.

**Cost.** A launcher opens one file in the home and takes one lock, also with `LATECOMER_SECRET`. A waiting replacement asks about a lock ten times a second. A job waits for every launcher of an earlier one with its name,
also for one that hangs. Two names share a range once in 2^38 pairs, and then take turns. Two jobs share a byte once in 2^24, and then a replacement goes by the name alone.

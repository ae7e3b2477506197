# One command for a whole job, and spares

**The problem.** A job had to be started on each machine, with a name and a secret. After a loss, a person had to start a replacement with the right `--node`,
and one for node 0 had to take over its address.

## How the head talks to a host

| Option | For | Against |
|---|---|---|
| `ssh host latecomer run --node I ...` | Nothing new | The secret would be in a command line. No signal gets through, a launcher's exit code cannot be told from ssh's, and no spare can be told where to go. |
| Daemons call the head back over TCP, as Open MPI's do | One `srun` could start them all | The hosts must reach the head, which fails through a jump host or `kubectl exec`. One more open port. |
| **Messages on the remote shell's input and output** | Works wherever the shell does, and its end of input is the sign that the head has died | One ssh or `srun` for each host, so a thousand hosts mean a thousand processes. Only seven were tried. |

The remote command is the one word `sh`, which reads `exec '/path/latecomer' daemon` from its input. ssh parses its words again and `srun` does not, and this way neither matters.
Messages are escaped lines with a mark, because `srun` forwards whole lines and login scripts print. Each stream has one part in flight, so a stalled reader holds up no signal.

The daemon is not the launcher, but its parent. So the launcher is the same as by hand, and its death is reported as that.

## Who decides that a spare is needed

- *The head, by its own heartbeats.* That misses a machine whose data network has failed while ssh still works, and would use spares on a job that shrinks.
- *Spares wait at the rendezvous, for any place.* That cannot replace node 0, where the rendezvous is.
- **The launchers report while their ranks wait to rejoin.** The head then starts an ordinary `--replacement`, and the rendezvous decides as before. One that was not needed is recalled.

For node 0 the head is the judge, by the same table, with the other launchers as witnesses. That needed one change in them: a call of the rendezvous waited 2.2 s for one `connect`,
and a launcher that was only looking in could be deaf to its ranks for 1.7 s. Now a new attempt begins every 0.25 s beside the old ones, and the wait ends when the address moves.

Measured on namespaces over ssh, five hosts of one rank on four busy cores, from the cut to the first collective at full size: 3.24 s for node 2, and 3.31 s for node 0.
Of that, 1.35 s go to the verdict and 1.7 s to the wait that protects a machine which is only cut off. By hand, with the replacement started at the moment of the loss, it was 3.3 to 3.4 s.

## What went wrong

- No signal was passed on at first: a template that ignores other messages was a better match than a `const` handler.
- A node 0 that was killed with its daemon was taken for frozen, since its kernel answered, and kept its place for most of the limit. A closed channel now counts as a death:
  a daemon that has lost the head ends its launcher anyway.
- A second spare was sent to a place that the first had just filled, on a report of node 0's that came after that news. It was then missing when node 0 was lost.
  Such reports are ignored for a moment, and a spare whose node is no longer in need is recalled for one that is.
- If node 0 and another were lost together, only node 0 got a spare, and the rejoin ran out of time. A new node 0 starts its ranks only once every place has a launcher,
  and so never reported the vacancy. Until it does report, the head now sends spares for the hosts that it does not hear. The rendezvous still decides.
- MPICH 4.0.2 hung in `MPI_Finalize` under Slurm. That is its own doing over UCX's TCP: it hung in 10 of 12 runs under its `mpiexec`.
- Installing `openssh-server` enables its service. `scripts/install-packages` now sets a systemd preset meanwhile.

## Not done

The head's own machine cannot be replaced, and under `sbatch` that is node 0. There is no tree of remote shells. Slurm's handling of a failed node was not tested, only that of its steps.

# Waiting for a rank that is merely stopped

**Decision.** A job may wait for a rank that is stopped rather than lost, and does under the shim. Whoever misses a rank asks the other processes of its node.

Under the shim, stopping one rank of LAMMPS for 4 s ended a run that plain MPI finishes. An MPI program cannot shrink, so the error gains it nothing. A crash
or a cut should still be an error within 2 s. Only the kernel of the stopped rank's machine can tell these apart.

## Options
- *A long timeout under the shim.* It would delay the report of a crash as much.
- *Treat a stopped rank like a starved one,* for which [its neighbours already send heartbeats](failure-detector.md#starved-cores). That is one line, and we dropped it on paper.
  Those heartbeats go only to the partners that the neighbour knows of, through a communicator that both are in. A rank that is its node's only member of a smaller
  communicator would still be lost to that one. And its borrowed pulse would hide that it keeps no watch.
- **Whoever misses a peer asks** (kept; `detection/stopped_peers`). It asks its own kernel, or sends a query to the other processes of the peer's node, whatever communicators they are in. A
  yes counts as a sign of life at the time of the question, so a late answer cannot delay the report of a kill. A healthy job sends no query.

## The hard cases
- **The rank drives its node's network.** Its kernel keeps the connections open, and the transport has always waited for a reader that is paused. The probes of the stalled path are
  answered by the same query.
- **It is on a witness node.** Nothing commits meanwhile, which is no harm, since the collective needs the rank anyway. If another rank is lost, any running rank speaks for the node.
- **It watched others.** Each rank watches the next three of its node, and now goes on past those that are stopped. Other nodes are watched in three lanes, and by a deputy if all three
  are stopped. The tests stop every set of a node's ranks but the whole, and then kill a rank or cut a node off: all errors come within 2 s (*simulated*).
  A lost node goes unreported only while all of its watchers, on up to six nodes, are stopped at once.
- **Another rank is lost meanwhile.** The stopped one misses the roll call, and is blamed too.
- **It is alone on its node, or its whole node is stopped.** Nobody can see the difference from a crash, so it is lost as before. The error names `LATECOMER_TIMEOUT`, as every error for silence now does.
  A process in a frozen control group looks asleep and not stopped, and is lost too.

## With LAMMPS
Real runs of `tests/mpi/melt.lammps` on Open MPI, 4 ranks on emulated nodes of a busy machine, one run each. Every run that finished printed the same thermodynamics as one without a stop.

| Nodes | Rank that is stopped | For | Result |
|--:|---|--:|---|
| 1 | 0, or 3 | 4 s | finished |
| 2 | 0 or 1, which drive the network | 4 s, and 70 s | finished |
| 2 | 3 | 4 s | finished |
| 2 | 0, over libfabric | 4 s, and 40 s | finished |
| 3 | 0 | 4 s | finished |
| 3 | 1, which is alone on its node | 4 s | "lost rank 1 (rank 0 heard nothing for 750 ms; see LATECOMER_TIMEOUT)" |
| 2 | 0, with `LATECOMER_WAIT_FOR_STOPPED=0` | 4 s | the same error, for rank 0 |

Between nodes a stop of over 1.45 s costs about a second more than its length, in which the resumed rank makes sure that nobody has given up.

## A job that is resumed unevenly

A scheduler suspends all nodes, and resumes them one by one. The first to run found nobody on the others to say that they were stopped, and ended the job: with one node 2 s late, MPI alone finished and the shim did not.

- *Wait for 60 s after any pause of one's own.* Then a node that crashes or is cut off meanwhile is reported 60 s late.
- *Datagrams to a closed port, for the ICMP answer.* Kernels ration those, and firewalls drop them.
- *A new connection for each probe.* Nobody accepts them, so a minute of them would fill the listener's queue.
- **One TCP connection to each process of the node, and a byte on it in every round** (kept). The kernel acknowledges it for a stopped process, and resets it for a dead one.
  An acknowledgement counts as a heartbeat, so every deadline stands as it was.

Only a node that has not been heard since the rank's own resume is excused, so one that freezes later is lost as before. A stopped node watches nobody, so a running one also watches those behind it,
up to the next that runs. Without that, a kill in the middle of six stopped nodes would wait for their resume.

A rank that runs no engine never accepts these connections. Each suspension leaves a few in its queue, which holds 4,096 by default. Once that is full, the node is no longer waited for.

# Start-up on ordinary clusters

**Decision.** `lc_init` tries TCP and UDP between the machines before it chooses addresses. Ranks in different containers pass their shared files over a Unix socket.

Our tests had always made machines with one network, no firewall and no containers. Set up as sites really are, in namespaces, five things failed where plain Open MPI worked.

## Addresses
A head node had its default route on an outside card. Ranks that meet through MPI know no route, so it listened there, and the job failed without naming an address. Behind a firewall that dropped UDP,
`lc_init` succeeded, and a healthy rank was lost 1.7 s later.

| Option | Why not, or at what cost |
|---|---|
| Prefer a subnet that all machines have | Every machine has `docker0` at the same address, and routed racks share no subnet. It finds no firewall. |
| Listen everywhere, and let each pair choose | Every connection and heartbeat would carry a list, and the job would listen on outside networks. |
| Probe each address from any source | Our sockets are bound, and a strict reverse-path filter drops packets from the other card's address. So pairs are probed. |
| Every machine probes every other | It is quadratic. |
| **Each probes three: its two neighbours and the one opposite** | Two more rounds of allgather, and four if a preferred address fails. A job on one machine has none. |

These were argued, and only the last was built. What it must not do is refuse a job that would have worked:

- The library goes round one broken pair of machines, so only a choice that leaves the probes' graph not strongly connected is an error.
- A paused rank answers nothing. The allgather before the second trial waits for it, and a prober counts its own retries, not the clock.
- A connection that is made but stalls may be congested, so it gets 8 s, where silence gets 3 s. Its message is longer than a jumbo frame, so a wrong MTU shows too.
- In a rejoin, the same error is only one try that has failed.

At first a prober heard nothing of the others until its trial ended, so a kill was noticed up to 8 s late. Watching the tree meanwhile would not do: a launcher tells only ranks that are in a round, and
a caller's allgather cannot be watched. So a prober joins a round after each half second, and says that it goes on. A whole second was too long: a rank that dies after it has
spoken in a round is missed only in the next. Probes that pass within the half second cost no further round.

Datagrams are sent from a second socket. From the one that answers, two neighbours' probes would open a stateful firewall for each other, which recovery's datagrams to any other machine cannot do.

## Rootless containers
The kernel does not show `/proc/PID/fd` across user namespaces, so each rank silently became a node, and short sums took 13 times as long.

- *Files in `/dev/shm`,* as Open MPI has. A crash leaves them behind, and containers often have a small one, or their own.
- *Push each file into the others' sockets.* The owner need not run then. But in a split every rank offers a file before it knows who needs it, which is quadratic.
- **A thread that hands them out** (kept). It exists only on nodes that span containers. It answers the same user, as the kernel reports it, on proof of the job's key. A paused owner cannot answer, so a split
  waits only until the communicator has failed.

At first ranks still had to share a process namespace, which Podman's do not, because the watchdog asks the kernel whether a silent neighbour is starved, stopped or dead.

- *Ask nothing there.* A starved rank would be evicted, and a stopped one not waited for. Not built.
- *Pass a pidfd.* It tells only whether the process has ended. Not built.
- **Pass the open folder `/proc/self`** (kept). Its `status` and `task` can be read from any namespace, so the watchdog asks what it always did. It costs a descriptor for each neighbour.

Three more things had relied on process ids. The kernel reports a sender in another namespace as process 0, so the key took the id's place. `sched_getaffinity` of a neighbour's id
gave the caller's own cores, since every container has the same ids, so those travel in a round of their own. In the card they overflowed the fixed records of a start through MPI. And a container with the host's `/proc` does not find itself there under `getpid()`.
`latecomer status` shows each rank's id as its own container knows it. The tests use `unshare`: neither Podman nor Apptainer has been run.

## Smaller faults
- glibc takes a thread's thread-local data out of its stack. With 16 MiB of it, our 8 MiB were refused, and the default that we fell back on left a few kilobytes. The size now includes every loaded object's. The threads that free
  communicators at exit had the same fault.
- The rendezvous's name was resolved once. It is now waited for, and looked up again every 2 s while nobody answers. A mistyped name therefore fails only at the start-up timeout.
- `PMI_FD` was taken for the nearest launcher's, but Open MPI passes on the variable without the descriptor. Its number may even be another socket's by then. The ancestors' environments now tell which launcher is nearer, in both directions.

# Starting 8,192 ranks

**Decision.** Ranks meet through a tree of launchers, with 75 bytes for each rank. The first node only numbers the launchers.

Every rank must learn every other's address, on 1,000 one-core machines whose links carry 200 MB/s
at best and a few hundred Mbit/s at worst, within 30 s. MPI programs need the same service for
records that are several times larger.

## One server, or a tree

Each launcher speaks for its machine's ranks, and records are compact: 75 bytes a rank over both
rounds, because host names come from one rank a node and the key's seed from one rank a job. That
still leaves a server sending (machines x ranks) records. So launchers call node 0 only to be
numbered, and then form a tree with 16 children each.

`benchmarks/startup.sh LAUNCHERS 8 300mbit`, on a 32-core virtual machine (AMD EPYC, AVX-512) that
was busy with other work (load 35 to 250). Only node 0's link is slowed. The time runs from node 0's
start until every launcher has exited, so it includes starting and ending all the ranks on 32 cores.
The single server is the same code with `kFanout` set to 4,096; the runs alternated.

| | ranks | node 0 sent | seconds |
|---|---|---|---|
| one server | 4,096 | 157 MB | 6.7, 8.9, 8.0 |
| tree | 4,096 | 5.6 MB | 8.1, 5.8, 3.9 |
| tree | 8,192 | 11.2 MB | 10.0 (one run; 200 s of CPU in all, 0.2 s a launcher and its ranks) |

The times are mostly the rehearsing machine's CPU, and too noisy to rank; the bytes decide. They
grow as the square for one server: 630 MB at 8,192 ranks, which is 17 s at 300 Mbit/s (computed, not
run), against 0.3 s for each of the tree's three levels. At 200 MB/s one server would have done for
our own table, but not for MPI's.

## Records go up one by one

Merging at each level would save messages, but then the root would know only which *subtree* is
incomplete. As it is, it always knows which ranks are missing, and whoever times out first asks it.
Hubs have no timers. The price is one small message a rank a round at the root.

The tree stays while the launchers run. The alternative, a fresh rendezvous for each round, is
simpler but cannot tell anyone at once that a rank has died before joining, unless node 0 holds a
connection to every machine. The tree also carries a second `lc_init`, MPI's barriers and
`MPI_Abort`. A running Latecomer job does not use it.

## Two rounds

A rank must choose its address before it can write its card, and loopback is right only if all ranks
share a network namespace. No launcher's variables say that, so a first round does. It also settles
the nodes. One trap, now a test: Debian maps a machine's own name to 127.0.1.1, so "the route to the
rendezvous" is loopback on node 0 alone. Node 0 therefore takes the address at which others have
reached it.

## The secret

The plain command line has to work across machines, where launchers share nothing. Deriving a secret
from the command or the address would only look like one. So an absent secret is the empty one, with
a warning, and links use a key exchange rather than just a MAC: then the job's key is safe from
listeners either way, and a running job is as well protected as with a secret. The caller proves
itself first, so a port scan earns nothing to test guesses against.

A member that holds the secret and disagrees about the job fails it, since someone has made a
mistake and is waiting. One that does not is dropped, and counted in the timeout's message.

## Leaving nothing behind

Ranks stay in the launcher's process group. A group or session of their own makes them easy to kill,
but then the launcher must relay the terminal's input, Ctrl-C and Ctrl-Z. Instead the launcher adopts
orphans and sweeps them, the kernel kills the ranks if it dies, and a guardian process finds their
children by a mark in the environment. What escapes: a grandchild that clears its environment, if the
launcher is then killed with SIGKILL; and any grandchild, if the guardian is killed along with it.

## What went wrong

- CLI11 splits an argument in square brackets into a list, so `'[a,b]'` reached the program as two
  words. It now only counts the program's words, which are taken from `argv`.
- We assumed that PMI-1 servers allow a second `init` on one connection. MPICH's does; Slurm's logs
  an error and never answers. If MPI has begun the session we now join it. The other order cannot be
  mended from our side, and is documented.
- After a timed-out PMI barrier we still sent `finalize` at exit. `mpiexec` took that for a clean end
  and waited for the missing rank. A failed session is now dropped, which ends the job.
- Idle callers could take every descriptor that rank 0 had. The rendezvous itself coped, by dropping
  the oldest, but UBSan, which needs a pipe, did not; nor would a program's other threads. Strangers
  may now hold half of the limit at most.
- Holding Ctrl-C down kept the launcher from ever killing its ranks: it handled all waiting signals
  before its timers, and on a busy machine they came faster than it could read /proc. It now takes
  one signal a turn.
- `mpiexec -disable-auto-cleanup` was expected to let survivors go on, but they died too. So did
  those under `srun -K0 --mpi=pmix`. The documentation names only what worked.

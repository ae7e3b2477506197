# Back to full size

**Decision.** A job gets its ranks back by starting up again through the launchers, not by a repair. A majority rule keeps a replaced machine from going on too.

A pause of 0.8 s evicted a rank for good, and an outage of 2 s ended the job, because a shrink needs a verdict and can
only lose ranks. An MD decomposition is made for its rank count. We wanted every fault to cost only time: at most 3 s
beyond the fault itself. The contract is in [failures](../docs/failures.md#going-on-with-all-ranks).

## Start-up again, not a repair

We could have patched the new process into the old job: a new business card for one rank, and new connections to it. Then
every connection, datagram counter and shared segment would need a generation number, and the agreement would have to
decide who is in. It would not help after an outage either, when there is no verdict.

So a rejoin is simply `lc_init` once more. Every rank makes a new key, new sockets and new shared memory. Old traffic
fails authentication, as another job's does, and the protocol did not change by a line. The price is a whole start-up
for one dead rank, and that the program must allocate and split again.

## Where the ranks wait

We weighed three places, and built only the last.

- **In the launchers' first tree.** After a machine is lost the tree has a hole, and after an outage its connections are
  backing off. Mending it needs the rendezvous anyway.
- **Every rank calls node 0,** as with `MASTER_ADDR`. That is the least code. But the table then goes to 8,192 receivers
  over the network instead of 1,000, and a replacement machine has no ranks until someone has told it their numbers.
- **The launchers call node 0 again.** A replacement then runs the very command that the lost machine ran ([and later, one option more](bugs/replacements-start-a-second-job.md)).

All long waiting happens at that rendezvous, where a loss fails nothing: a launcher calls again, on a new connection. The
tree is built only once every rank is waiting, and gets a short time limit. That is a *try*. The limit doubles if it runs
out, so slow machines still get through. Each try has new links, even between a rank and its launcher, so no message
needs a try's number.

The launcher does this in a thread, because the start-up code blocks and ranks must be restarted meanwhile. So `spawn` no
longer allocates after its `fork`.

## Two sides of a split

A rejoin needs every rank, so by itself it cannot split. A restart is safe too: the launcher has seen the old process
die, and kills whatever that left running. The danger is a replacement, since the replaced machine may be alive.

Our first idea was to ask for a quorum of the failed communicator. That is not enough. A verdict can leave 60% of the
nodes, and their next one 31%. Those go on, while the other 69% replace them. Our second was to ask for a verdict that
blames the replaced. But there is none after an outage, and none for a machine lost during the rejoin.

What we kept does not involve the agreement. A rejoin must keep most ranks under their old launchers, and where
replacements are possible a shrink must keep most ranks too. Two such sets always share a launcher, and no collective
succeeds without all its ranks. A try can succeed for only some launchers, so each remembers the lineups that it has
tried since its last success ([lineup.hpp](../src/bootstrap/lineup.hpp)). Counting only the job's original machines
would have been simpler, but a job of four could then replace one machine in its life, or two.

The price: of two equal machines, the first cannot be replaced. And with `--max-restarts` on several machines, a job cannot shrink below half.

With the majority rule taken out, `rejoin_on_both_sides` and `rejoin_beside_a_shrink` had two worlds going on in 4 jobs of 4.

## Who is missing

Ranks run out of time one after another, and one that has just left looks like one that never came. Ending everyone's
wait with the first would give all the same list, but would ignore the time that each asked for. So each rank names those
whom it has never seen waiting.

## The program's state

A restarted rank has nothing, and the others may disagree on whether the last step succeeded. The MD example does not try
to settle that. A checkpoint that succeeded on any rank is exact, so all take the newest that anyone holds. It also ends
with a barrier: otherwise ranks could leave while rank 0, in doubt about the last step, had yet to print the result.

## Time lost

In seconds, from the end of the fault. For a kill that includes noticing it. For a lost machine it counts from the start of
the replacement. All are real runs.

| | until all hold a new communicator, 16 two-core machines, one run | until the MD example is past its old step, 5 namespaces, median and worst of 20 |
|---|--:|--:|
| a rank is killed | 0.10 | 1.35, 2.22 |
| a machine is replaced | 0.08 | 1.79, 2.08 |
| machine 0 is replaced | 0.13 | 2.26, 3.11 |
| most machines pause for 10 s | 0.10 | 1.23, 2.24 |
| the network is down for 5 s | 1.26 | 1.82, 3.39 |

The first column is [rejoin.jsonl](../benchmarks/results/machines/rejoin.jsonl), in which the checker found no violation. On the same
machines the MD example went through a kill, a pause of 12 machines, an outage and a destroyed machine, and printed the same 3,000
steps as without faults ([its output](../benchmarks/results/machines/rejoin-md.txt), without the steps).

The second is `tests/faults/md_through_faults.py`, on links of 50 Mbit/s that other traffic keeps full, and on 16 cores at a load
of about 100. It includes replaying about five steps. **Two of those 100 jobs missed the 3 s.** An outage costs most, because a call to
the rendezvous waits up to 1.2 s for the kernel to send its next SYN.

**A second fault can cost more.** One that strikes a try in silence is noticed only at the time limit of 4 s. The worst in 185 seeded
jobs was 4.4 s, when a machine was lost during the rejoin after a kill.

**At scale** we have only a rehearsal of the meeting, with no communicator behind it: `RESTARTS=1 benchmarks/startup.sh 1024 8 300mbit`,
once each, on 16 busy cores. Starting 8,192 ranks took 17.2 s, against 17.7 s without `--max-restarts`. Each further meeting took 7.3 s, nearly
all of it the rehearsing machine's processor time, and node 0 sent 13 MB for it.

## What went wrong

- Without `--max-restarts` nobody could rejoin: node 0 derived the job's id from a key that it had sent to everyone but itself. Our
  first eleven seeds had all drawn jobs with restarts.
- A job without `--max-restarts` accepted a new node 0 that had the option, although its shrinks follow no majority rule. We found that by
  reading, and `rejoin_refuses_a_stranger` failed 3 jobs of 3 before the fix.
- One of the 185 jobs (seed 1018) ended without its paused ranks. They had died of SIGHUP, at the moment when the shell that had
  started the tests in the background exited. A stopped `sleep` dies in the same way. The survivors named exactly those ranks as missing.

## Not done

Only `latecomer run` can rejoin. Under other launchers nobody vouches that the old process of a rank is dead, and PMI cannot repeat a
round that has timed out. A recording (`LATECOMER_TRACE`) starts afresh with each rejoin, and was not tested across one.

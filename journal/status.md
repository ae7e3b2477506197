# Saying who is late

**Decision.** The figures on who is late ride on the agreement, so every node has them. `latecomer status` reads them from outside the job, and cannot disturb it.

## The problem

Users of other libraries cannot find out which rank a job is waiting for, and those libraries' heartbeats
say nothing of a rank that is alive but late. The answer has to be there on any one machine, without a
setting made beforehand, and asking must not be able to hurt the job.

## How the figures reach every node

1. **Ask the job:** a port or a signal, then a gather. It needs a live thread on every node, a way to
   authenticate, and traffic on demand. Not built.
2. **Ride on the commit** (kept). Reports already carry the age of the last arrival. They now also say whose it
   was, and how far behind the other ranks, the other nodes and the first rank: 64 bytes more, and no message.
   Every node adds the same commits into a tally in shared memory, which the command copies with `pread`.

The commit says nothing while a job is stuck, and the first version named only this machine's absent ranks.
The deadline's roll call now also runs once a second as an inquiry. It uses datagrams: its tree is not the
commit's, and a new connection opened only for status could fail a job that would otherwise have gone on.

## What a late rank costs

- **Its lead over the runner-up,** not over the first or the mean, because that is what fixing this one rank
  would give back. The ranks of a slow machine hide each other, so nodes have a lead of their own.
- **Once a step.** Three nonblocking collectives in a row have the same late rank and the same lead. Comparing
  successive commits would mix in their jitter, so the late rank caps the cost itself, by the time since its
  previous entry. With 20 ms planted in each of 150 steps of three (3.00 s), the report says 2.97 s.
- **In fixed memory:** Space-Saving with 32 rows, showing only what a row has gathered since it came in. Among
  65,536 ranks of uniform noise, two culprits with 6% each are found with over 99% of their cost.

## What went wrong

- **A queue looks like lateness,** since ages leave out the wire. On 500 Mb/s shaped links with no planted
  lateness, some host was blamed in 74, 71 and 73 of 174 operations. Ignoring what is below the operation's
  longest queue made it 38, 54 and 38. The machine was overloaded, so some of the rest is real, and we cannot
  say how much. The pacer's stamps could give each report's time on the wire; that is the next thing to try.
- The command found itself as a rank, through the descriptors that it had just opened.

## The cost to the job

An entry has two more words, from a clock reading that was made anyway. On one node only the last rank to
arrive does a few subtractions, in its own cache line; between nodes the engine tallies after the commit.
An 8-byte allreduce on one node, medians in ns, five alternating runs on a 32-core virtual machine (AMD EPYC)
that was shared and loaded six times over:

| Ranks | Before | After |
|---|---|---|
| 1 | 586, 596, 673, 599, 588 | 580, 671, 681, 584, 655 |
| 4 | 2624, 2436, 2642, 2670, 2467 | 2449, 2010, 2450, 2410, 2345 |

The noise is about 10%, and any cost is below it.

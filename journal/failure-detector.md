# The failure detector

It must report a loss within 2 s, stay quiet through a pause of 0.4 s and lateness of any length, and
cost nothing. Measurements are from a 32-core virtual machine (AMD EPYC, AVX-512, Linux 7.3) that was
shared with other work at a load of 70 to 300, which matters below.

## The budget
| Until | What |
|---|---|
| 0.75 s, or 0.85 s within a node | Silence. Heartbeats every 100 ms, probes every 50 ms once one is overdue |
| + 0.35 s | The roll call, unless only suspects are missing |
| + two round trips | The ballot |
| 1.75 s | Without a quorum: give up |
| 1.5 s, then the ballot | Instead, for stalled data to a peer that answers through a third node |

From one kill or pause to the last survivor's error, over 79,805 simulated runs: median 0.84 s, worst
1.80 s. A broken connection starts recovery at once, so a killed rank that held one is reported in
about the time of the ballot; a killed node of several ranks waits 1.1 s for the roll call.

## A dead link is not a dead peer
On 32 two-core virtual machines under the 4 MiB load, 5 of 21 five-second runs without faults (and
earlier 3 of 14) ended in "heard nothing for 750 ms". A separate monitor showed that no machine had
stalled for even 250 ms. What stalled was one pair's path, UDP and TCP together, for 0.3 s to over
0.75 s; we guess at a tunnel that retransmits after 0.2, 0.6 and 1.4 s. The contract allowed the error,
but nobody could have worked there. Our wrong guess had been that a path silent for 0.75 s is dead.

A longer silence for everyone does not fit: giving up takes 0.9 s more. So from 250 ms on, a silent
peer is also probed by a *detour* through a node that is linked to both, whose paths are kept warm.
The probe carries the time of sending, so a late answer cannot delay the report of a kill.

| The peer | Is suspected |
|---|---|
| Answers neither way | After 750 ms, as before, counted from the last probe that it answered |
| Answers by a detour; no data is stalled | Never. A recovery could take the same way round |
| Answers by a detour; data is stalled | 1.5 s after the data was sent |

The last row needs no time for giving up. If all neighbours on the ring are in touch, directly or by a
detour, there is a quorum, and the roll closes as soon as all have answered. If not, some node has
applied the first row. Should the cut become a kill, the 2 s count from the kill, as for any second fault.

Four things were needed to keep the promises.

- **Only a reply clears a stall.** In a one-way cut the sender of the data still hears heartbeats. The
  other end used to raise the alarm, and now has no reason to.
- **Only a member of the same communicator vouches,** and only while it is not frozen. No other would
  pass on a verdict.
- **A rank that has just been paused** allows a stall 750 ms only, not knowing how old it is. At first a
  pause before the control thread's first round went unnoticed (seed 3158487, 12 ms late).
- **The goodbye lingers 480 ms, not 600.** A last collective that succeeded late in a stall made
  `lc_comm_free` return after about 2.05 s (1 in 100,000 seeds).

With a limit 50 ms shorter and probes every 50 ms throughout, 2 of 20,000 seeds raised a false alarm
just after a stall of 1.3 s. Probes now go every 25 ms in the second half. Detours take one relay at a
time, in turn, as three at once would fill a paused peer's buffer sooner. A healthy job sends none.

`fault_sim --stalls --seeds 100000` passes, as do 600,000 of the ordinary seeds, with the time from a kill
or pause to the error unchanged (median 0.84 s, worst 1.80 s, *simulated*). With real processes in
namespaces, a lasting cut of one link is reported after 1.53 to 1.58 s. Two nodes have no third to ask,
and gain nothing.

## Processes are watched, not communicators
Each round, every communicator names the peers it relies on, and each such peer gets one heartbeat.
Reference counts on watch and leave were the alternative; this way a communicator that lives for under
100 ms costs nothing, and 300 live ones send exactly as many datagrams as one. Within a node a counter
in shared memory replaces the datagram. Each rank watches only the next three, since every run of
stopped ranks has a running one before it.

A rank counts at most 200 ms of any gap in its own running. So a job that is suspended as a whole
resumes without an error.

## Who sends the heartbeats: built both ways
**The node's lowest rank, on six links** (3dccaee, "recovery: the failure detector, the verdict and the
watchdog"). The simulation showed that a harmless 300 ms pause of that rank, during a cut, delayed its
neighbours' errors beyond 2 s. *Deputies* that took over after 200 ms fixed that (4314709, "recovery:
deputies for a paused leader, ..."). But with 32 spinning ranks to a core, its control thread needed
1.05% of the core in 40 wake-ups a second, against a fair share of under 3%, and was kept waiting
for up to 1.6 s.

**Three lanes of two links, each on a rank of its own** (174322a, "recovery: heartbeats in three lanes,
..."). The busiest thread needs 0.6% in 24 wake-ups there, and a node keeps watch while one rank is
paused, so the deputies went. Kept.

A heartbeat counts only if none sent later has arrived: stale copies once delayed an error to 2.17 s.
A peer that does not watch us back is asked for a reply each time; asking only when it was overdue
left too little margin for a 0.4 s cut (1 in a million seeds).

## What it costs a run without faults
32 ranks on 8 emulated nodes, over 10 s: a control thread took 0.05 to 0.17% of a core, in 11 to 34
wake-ups a second. A node sends at most 60 heartbeats a second, of 18 bytes and 8 more for each further
communicator, and one datagram every 5 s on each link that recovery would use, to keep its path warm.

The effect on the step was too small to measure here. With 12 ranks on 3 emulated nodes, 3,000 steps,
700 us of compute and a 64 KiB vector, alternating the default with `LATECOMER_TIMEOUT=2000`, which
makes heartbeats a thousand times rarer, the median step in us was:

| Pair | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Heartbeats | 7,999 | 1,291 | 1,042 | 885 |
| Almost none | 3,982 | 1,463 | 909 | 964 |

The other work on the machine decided these; each side won twice. The share of a core is the figure to
trust.

## Starved cores: not solved without privilege
`tests/faults/soak.py` runs 32 spinning ranks to a core on links with up to 200 ms of queue. It raised
false alarms within a minute, with the control thread runnable but not running. Three remedies:

- **Fewer wake-ups** (the lanes; no extra heartbeats to others while one peer is probed). Kept.
- **A short time slice** (`sched_setattr`, needs no privilege; f1f12f7, "recovery: keep a verdict that
  comes early, ..."). In a microbenchmark among 36 spinners it cut the worst lateness from 149 to 33 ms.
  In the real job it was worse, in both of two side-by-side runs: 57 and 33 delays over 450 ms in 96 and
  52 s, against 67 and 17 in 185 and 55 s. A 1 ms slice gave 28 in 44 s. Our guess is that the thread is
  then preempted in mid-round by the peers that it has just woken. Removed.
- **Nice -20, where the user may** (root, or `ulimit -e`). Kept: a 2-minute run passed beside an
  unprivileged one that failed.

**Without that privilege, all nine runs that we made ended in a false alarm**, within about three
minutes. They shared their two cores with the machine's other work; in those that recorded it, a thread
of the test itself stalled for 0.8 to 1.3 s. Giving the job's session a larger share did not help. We
had no quiet cores, so we do not know whether 32 ranks to a core alone would do it.

Detours do not help, as the peer itself must answer them. Of two later three-minute runs without the
privilege, side by side at a load of about 200, one passed. In the other a rank lost a neighbour on its
own node, and a thread of the test stalled for 1.2 s.

Not built: asking the kernel whether a silent neighbour's thread is merely runnable, and having its node
vouch for it to others. We expect a starved thread to look runnable also while a stop or a kill is pending,
so the wait would still have to end in time for the 2 s: that buys about 300 ms. On such a machine, raise
`LATECOMER_TIMEOUT`.

# The failure detector

**Decision.** Processes, not communicators, watch each other with heartbeats on a socket of their own. Any running rank answers for starved ones on its node, and a dead link is told from a dead peer.

It must report a loss within 2 s, stay quiet through a pause of 0.4 s and lateness of any length, and
cost nothing. Measurements are from a 32-core virtual machine (AMD EPYC, AVX-512, Linux 7.3) that was
shared with other work, at a load of 70 to 300 unless stated.

## The budget
| Until | What |
|---|---|
| 0.75 s, or 0.85 s within a node | Silence. Heartbeats every 100 ms, probes every 50 ms once one is overdue |
| + 0.35 s | The roll call, unless only suspects, or nodes that both neighbours accuse, are missing |
| + two round trips | The ballot |
| 1.75 s | Without a quorum: give up |
| 1.5 s, then the ballot | Instead, for stalled data to a node that answers no probe |

From one kill or pause to the last survivor's error, over 79,805 simulated runs: median 0.84 s, worst
1.80 s. A broken connection starts recovery at once, so a killed rank that held one is reported in
about the time of the ballot; a killed node of several ranks waits for the silence. (It then waited for the roll call too, until
[its neighbours could accuse it](recovery.md#a-lost-node-is-not-waited-for), which made the median 0.78 s.)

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
| Has data stalled to it, and its node answers no probe | 1.5 s after the data was sent. If it is dead, its own watchers say so sooner |

The last row needs no time for giving up. If all neighbours on the ring are in touch, directly or by a
detour, there is a quorum, and the roll closes as soon as all have answered. If not, some node has
applied the first row. Should the cut become a kill, the 2 s count from the kill, as for any second fault.

Four things were needed to keep the promises.

- **Only a reply clears a stall.** In a one-way cut the sender of the data still hears heartbeats. The
  other end used to raise the alarm, and now has no reason to.
- **Only a member of the same communicator vouches,** and only while it is not frozen. No other would
  pass on a verdict.
- **A rank that has just been paused** takes that time off a stall's, down to 750 ms, not knowing how old it is. At first a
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
100 ms costs nothing, and 300 live ones send exactly as many datagrams as one. Within a node a *pulse*
in shared memory replaces the datagram. Each rank watches only the next three, since every run of
stopped ranks has a running one before it.

A gap of over 200 ms in a rank's own running counts as 100. So a job that is suspended as a whole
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

One deputy came back (4687b43). Once the simulation timed a total cut from its start, 1 of a million seeds (5250796) was
50 ms late: all three lanes of a node were paused as it was cut off, and a fourth rank, which ran throughout, had
to wait for them to notice. With a pause of 0.7 s it was 350 ms late. While all lanes are stopped, the lowest
running rank now watches the first lane's partners. The same million then passed.

A heartbeat counts only if none sent later has arrived: stale copies once delayed an error to 2.17 s.
A peer that does not watch us back is asked for a reply each time; asking only when it was overdue
left too little margin for a 0.4 s cut (1 in a million seeds).

## Data that stops while heartbeats pass
Suppose a filter drops one TCP connection and lets datagrams through. The transport gives up on it after
ten timeouts, 20 s. We looked for a way to do so in 2 s, and kept the 20.

- **"Nothing acknowledged for 1.5 s, while probes are answered"** is also what a healthy connection looks
  like after a stall. TCP doubles its wait: starting from 20 ms it retries at 1.26 s and then at 2.54 s. So
  after a harmless stall of 1.3 s, probes pass for 1.2 s while no byte does. From the 200 ms of kernels
  before 6.15, three lost retries take 1.4 s, and promise 4 says that loss only costs time. (This is
  arithmetic. In the soak below no connection was seen to wait over 0.15 s, in five minutes of sampling.)
- **Fresh connections as probes** do not back off, but are other flows. They would find a filter on all
  TCP, and miss the likelier case: one flow dropped by connection tracking or a bad path among several.
  They would also add load wherever a link is congested.
- **Reconnecting** needs every frame kept until it is confirmed. The [bypass](bypass.md) pays that on
  slow networks, and there the data goes round such a connection until it is given up. (We [have since built](reconnecting.md) both of these.)

**Even 20 s was too short.** One of 32 real machines was held to 50 Mbit/s with 3% loss, and after 35 s one of its
connections was declared dead. We infer that the bypass kept the job going and the link full, so that this flow's
ever rarer retries were all dropped. Retries now come every second at most (Linux 6.15), and while vectors arrive on other
connections the limit is 300 s, or a backlog of 1 GiB. In namespaces, a cut of 26 s between two of five nodes
ended in that error before, and in none after. One try at the cap and the loss themselves (16 nodes,
100 s, no added delay) had no error either way, so the inference is unconfirmed. A connection that is given up stays lost, also to later communicators.

The rank is not cut off in this case: it hears the others, and gets the same verdict.

## What heartbeats and agreement cost a run without faults
32 ranks on 8 emulated nodes, over 10 s: a control thread took 0.05 to 0.17% of a core, in 11 to 34
wake-ups a second. A node sends at most 60 heartbeats a second, of 18 bytes and 8 more for each further
communicator, and one datagram every 5 s on each link that recovery would use, to keep its path warm.

`latecomer bench --sweep` at aab00c1, one rank to an emulated node, on six cores that ran nothing else
(the rest of the machine was busy). `LATECOMER_TIMEOUT=2000` makes heartbeats a thousand times rarer. The
fixed schedules (`doubling`, `grid`) have no agreement. Five alternated runs of 30,000 or 400 steps; us
from the last arrival to the last return, as the median run's mean, and the range:

| | The library | Almost no heartbeats | Fixed schedule |
|---|---|---|---|
| 8 bytes, 3 nodes | 39 (36 to 42) | 44 (35 to 45) | 28 (25 to 32) |
| 8 bytes, 6 nodes | 105 (87 to 108) | 96 (89 to 107) | 74 (65 to 78) |
| 4 MiB, 3 nodes | 2,898 (2,388 to 4,041) | 2,753 (2,502 to 4,657) | 3,680 (3,088 to 4,299) |
| 4 MiB, 6 nodes | 4,552 (3,664 to 4,957) | 3,887 (3,690 to 5,895) | 5,358 (4,869 to 5,561) |

**Heartbeats** do not show: the rare ones won 10 of the 20 pairs. The share of a core is the figure to
trust. **Agreement** makes an 8-byte sum 1.4 times as long as recursive doubling, 11 to 31 us more here. A
vector is followed by one such wave, so it adds at most the first two rows to the last two: 1 to 2%.
At 8,192 ranks it adds 23 to 42 us (*modelled*, [small values](small-values.md)).

## Starved cores
`tests/faults/soak.py` runs 32 spinning ranks to a core, beside cross traffic of high priority on links with
up to 200 ms of queue. Every attempt is in [the independent check](independent-check.md#starved-cores).

**Who was silent, and why.** We had blamed other work on the machine. But on cores of their own, runs without
privilege still failed in 11 to 71 s. Sampling `/proc` every 20 ms showed no lock and no stopped machine:
in every gap of over 0.4 s, the control thread was *runnable*. It needs 0.5% of a core, which is all of its
share there, and spent half its life in the run queue, for up to 1.8 s at a time. No limit that leaves
room for the 2 s covers that. Four things helped too little:

- **Fewer wake-ups** (the lanes; no extra heartbeats to others while one peer is probed). Kept.
- **Nice -20, where the user may** (root, or `ulimit -e`). Kept, but most users may not.
- **No mutex shared with the engine** (344a30f). `watch`, `leave` and `raise` still take it.
- **A short time slice** (`sched_setattr`, f1f12f7), which needs no privilege. In a microbenchmark it cut the worst
  lateness from 149 to 33 ms. In the job it was worse at first; tried again on a quarter of the ranks each, 0.1,
  0.4 and 1 ms gave 290, 250 and 239 gaps of over 0.35 s against 315, and no shorter tail. Removed.

**What worked (c74f46c): nothing waits for one particular thread.** Some thread of a node nearly always runs.

- **Stand-ins.** Whichever rank runs looks for pulses that are 200 ms old, and asks the kernel about their
  owners. If one is runnable, it gives that rank's pulse and sends its heartbeats. The speaker likewise
  excuses it from a roll call. We had expected a stopped process to look runnable too, until it got a core, and so
  thought this worth only 300 ms. That was wrong: a pending stop or kill shows in `/proc`, so nobody
  stands in for a real fault, and the wait need have no end.
- **Any rank of the far node may answer for a stalled path,** which always gets its 1.5 s.
- **A gap in the watcher's own running counts 100 ms,** not 200.

Our first version lasted five minutes. It read every thread's state, at 280 us a question, nearly doubling
what a starved thread needed; two files kept open take about 50 us. It also numbered stand-ins with the
sender's heartbeats, which overtook half of them, and sent them only every 200 ms, so that three losses
made a silence. `fault_sim --starved` found both within seconds. Then two runs failed because of
our own logging: its file's lock put control threads to sleep behind a starved holder. That remains a
way to an alarm: a control thread asleep on a lock, while the main thread sleeps too. We saw it in no other run.

**The deadline under such load.** Seconds from a kill or pause to the last error, one trial each of a paused
rank with a lane, a killed rank, another paused rank and a paused node; 64 ranks on two cores:

| Load | Before | With stand-ins |
|---|---|---|
| The MD step | 0.86, 0.83, 0.85, 1.13 | 0.79, 0.83, 0.85, 1.15 |
| and every rank spins | 0.76, 0.48, 0.94, 1.19 | 0.93, 0.90, 0.98, 1.32 |
| and the cross traffic | four false alarms | **2.6, 2.2, 3.0, 4.2**; in the last, a rank had no verdict |
| the same as root, on cores partly shared with other tests | three false alarms, 3.3 | 1.27, 1.96, 1.38, **2.03** |

So the soak's load no longer causes errors, but **it makes real ones late**. An error passes through several
threads, each of which may wait a second for a core. The guarantees count such a wait as a pause.

**Freeing after the error** took up to 6.2 s there. It is no lock and no timer: the slowest calls used 15 to
57 ms of processor time, we believe on giving back shared pages, and were in the run queue for 79 to 99% of
the wait. Doing that in the background would only move it to the exit, so we left it.

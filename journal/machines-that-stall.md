# Machines that stall

**The problem.** On 256 virtual machines of one core and 32 ranks, 90f3ae10 could not keep a job together. Beats that did not use the library showed 87 stalls in one run, most of 0.35 to 1.3 s, and one of 7.7 s.
One silent rank cost 387 others in seven shrinks. `tests/recovery/sim/stalling.cpp` has those stalls.

## What the traces showed

`fault_sim --stalling` stops whole machines for up to 1.3 s, with their kernels, beside one real loss. A datagram costs 40 us at each end. It fails a seed if anybody but the lost node is left out, or if that takes two shrinks.

| Rule of 90f3ae10 | What it did to a machine that stalled |
|---|---|
| The roll call closed 0.35 s after the alarm, and blamed whoever was absent | Any stall that covered those 0.35 s |
| Two neighbours *accused* a node after 0.75 s, and that closed the roll call at once | Any stall of 0.75 s during another's recovery |
| A rank of the same node was suspected after 0.75 s, and so was a new partner after a shrink | A stall of one process, or one just after a shrink |
| The patience was 1.35 s, from the last heartbeat, which may be 0.1 s older than the stall. An early round could make that 0.17 s | Stalls from 1.18 s |
| It fell by the latest round trip to any partner | One late heartbeat cost all other partners their patience |
| A process that had itself stalled gave stalled data only 0.75 s | Two stalls that overlap, of nodes that exchange data |
| A survivor had 0.4 s to ask for a late verdict | "It takes no part in the shrink" |

## The design

The error is due in 2 s, and on a quick network it must carry its verdict. The alarm comes at 1.42 s. So a roll call cannot wait 1.3 s for anybody: waiting was the first idea, and it breaks guarantee 7.

It need not wait, since the heartbeats have been watching all along. A fault's victims were all silent when the trouble began. **A rank that was seen over 0.25 s later has an alibi,** and those who saw it answer the roll call for it.
If it was lost after all, the next communicator finds that. A stall that began too early for an alibi is over 1.67 s after the trouble began, and the roll call lasts until then, unless there is evidence against all who are absent.
`models/alibi.pml` checks that arithmetic.

- A heartbeat says since when its sender has not heard the receiver, or has missed a rank of its node. Otherwise a deaf node, or one with a stopped rank, would get an alibi.
- Evidence is kept in the set `gone`: a closed connection, a withdrawal, or 1.42 s of silence as seen by a rank that has answered. That keeps several kills as quick as they were.
- The roll call's second ballot collects its promises during the last 0.1 s.
- A process that has stalled shortens a link's time only if the far end answers through a relay. Otherwise others have watched that node.
- A survivor has 1.3 s to ask for a late verdict. Its withdrawal says that it was tacit, so the next error is still due in 2 s.

## Numbers

All are simulated.

| | 90f3ae10 | Now |
|---|--:|--:|
| Failed seeds of 2,000, 5 to 20 nodes | 864 | 0 |
| of 24, 256 nodes with the recorded stalls | 5 | 0 |
| From a kill or pause to the last error in the usual seeds, median | 1.13 s | 1.42 s |
| 99th percentile | 1.72 s | 1.73 s |

| Step | Failed seeds of 2,000 | Usual seeds that miss their verdict, of 50,000 |
|---|--:|--:|
| 90f3ae10 | 864 | 0 |
| Alibis, and the new limits | 6 | not run; 1 of 20,000 |
| Alibis for a node that stalls halfway through its answer, no long gaps between heartbeats, and `gone` | 0 | 3 |
| Promises during the roll call | 0 | 0 |

On real processes, 1,024 ranks on 32 nodes were stopped and resumed by the recorded stalls. 90f3ae10 and 02445980 ran in turn, three times, on an idle machine of 32 cores.
Of the nodes that never stalled for over 1.3 s, 90f3ae10 lost 94, 160 and 160 ranks, and 02445980 none. No sum was wrong. 07ab1680 then lost none in ten runs in a row.

## What it costs, and what is left

- Many nodes that die at once, of which some had no connection to a survivor, are blamed after 1.45 to 1.7 s, not 1.1 s. On overloaded cores that verdict now misses the error more often.
- A rank that stops alone is reported after 1.42 s, not 0.75 s. A second loss during a recovery usually takes a shrink of its own.
- **The patience still falls on a slow network:** below 1.4 s at round trips of 20 ms, and to 0.65 s at 170 ms. Guarantee 7 needs a verdict in time at 90 ms one way, which takes about four round trips, and the two cannot both fit into 2 s.
  But only a delay that has lasted for four heartbeats counts now. And above 64 nodes, where a verdict in time was never shown at such delays, queues count only for the alarm's hops.
  A second run on 256 machines prompted that: it found no long pauses, but saturated machines with round trips of up to 0.5 s. That rule has only its table of cases.
  At first it held from round trips of about 40 ms, which narrowed guarantee 7. It now begins at 180 ms, where no verdict in time was promised. So the patience of a large job dips to 0.65 s below that, and rises again above it.
  [The job that held together on 256 machines](where-the-time-goes.md#the-second-answer) had the first form.
- Data that has been held up for 0.8 s while its receiver answered probes leaves that receiver only 0.65 s of silence. It cannot be told from a cut of TCP with a second fault behind it, which guarantee 6 covers.
- Seed 139228 of the usual ones was 0.33 s late, [until that was mended](#a-node-that-turns-deaf-in-its-pause).
- Two tests had pinned the earlier, quicker blame. `crowded_test` allowed 1,100 ms for a paused rank, which a stall of 1.3 s rules out. It takes 1,371, and must now lie between 1,300 and 1,450.
  In `courier_test` all who run have the verdict by 1,365 ms, and must by 1,500 again. They may leave only at 1,570, since the last try to the paused rank comes 0.2 s after the verdict. A shorter wait would serve the test alone. Two others pause for 1,300 ms, not 1,150 and 400.
- The start's work on a machine still grows with the square of its ranks, [though much less](starting-a-large-job.md).

## Seats that no rack holds

162 nodes, numbered across six racks in turn, had all 27 seats and all three witnesses in one rack. Counted over 28 to 2,099 nodes and 3 to 129 racks, the even stride gave one rack a majority in 1,399 cases.
Offsets by a formula within each stride left 326 at best. Nine benches of three neighbours leave none, since a bench has one seat at most in any rack. The price is that an unbroken stretch of 44% of the nodes can hold a majority, and no longer only one of 48%.
The witnesses 0, *m* and 2*m* + 1 have no common divisor. Jobs of up to 27 nodes keep theirs, so there one rack can still hold all three.

## A rank that stays frozen, and two silent hosts

Its launcher kills and restarts it, but only when the others are about to give up, and if no other machine's rank is missing. Beside two spares, with a rejoin's limit of 20 s, the job went on after 16.6 s. It used to end.

Two silent hosts at first still waited for three quarters of that limit, since the launcher could not know which two machines held the program's state. Now [the waiting ranks say what they hold](bugs/last-copy-killed-or-ousted.md).
Under `--spares`, several silent and blamed hosts are replaced once the set of those away has stood for 1.6 s, if there is a checkpoint and every part of it is among the waiting ranks. Two hosts of six then cost 3.3 s, not 16.9.

| Rule | Why not |
|---|---|
| Each rank works out from the verdict whether the blamed hold both copies | It misses a rank that was restarted after the verdict |
| Be quick also if the program has no checkpoint | It was in 4bd998d3, and passed the case of two lost hosts, whose program saves nothing. A second reader objected that a cut of 3 s could then destroy both copies that a program of 0.2.0 keeps by itself. We took it back, so **that case fails again,** and such a program waits as long as it did. |
| The same for replacements that are started by hand | Programs of 0.2.0 that keep their own copies would have no way left to hold two places |

**The price:** such a program under `--spares` can now lose its own copies to a cut of two machines for 3 s. The changelog says so. A job with a split stays slow, since a part of it may have saved alone.

A machine that is blamed a third time in an hour gives way to a spare. The command could have killed it, but that order might arrive after another loss. So node 0 grants the place, at a moment when all other ranks wait with their state.

The longer patience had left a spare for node 0 only 40 to 80 ms of its 3.5 s, and `launch.SparesInTime` failed once beside a build. A busy launcher now looks in 0.1 s more often, so a place is vacant that much sooner, with the same allowance for a lost packet.
In that run, `two_narrow_gaps` and `half_of_a_large_job_goes_on` also lacked their verdicts. On idle cores they passed three times of three. Their margin is smaller than it was.

## Tests that had failed only under load

We played them again on eight cores of a machine whose load was 100 to 230, most of them at a raised priority and several at a time.

| Test | Passed | |
|---|--:|---|
| `half_of_a_large_job_goes_on` | | [Two faults, and what is left](bugs/stalled-node-blamed-for-a-rack.md) |
| `two_narrow_gaps` and `two_wide_gaps` | 11 of 12 beside the seeded faults, and 12 of 12 at a raised priority | See below |
| `AKillDuringTheTrial`, under AddressSanitizer | 8 of 8 | |
| `faults.links` | 5 of 5 | |
| `faults.real_processes`, and its `rank_zero` 74 alone | 1 of 1, and 12 of 12 | The job that once never finished is not explained |
| All tests of the lanes, five at a time | 140 of 140 | |
| 24 of them, most with little time to spare, seven at a time | 168 of 168 | The least was 0.12 s of a timeout of 0.5 s, and 0.15 s of 2 s |
| The other wide lanes, two at a time | 23 of 23 | |

In the tests of gaps, the first verdict came 1.46 to 1.70 s after the trouble began, of the 1.85 s that it has. That is the design: a dead node to which no survivor had a connection must be silent for 1.42 s.
In the run that failed, at least 32 of the 39 survivors had been kept from their cores for over 0.2 s, and the trouble counted from about 0.45 s before the first alarm. So 17 of the 25 dead had been seen late enough for an alibi, and took a second shrink.
That is a second loss during a recovery, which the test takes for a spoiled set-up. CI plays it alone.

The beats that we kept beside these runs showed [a stall that we do cause](bugs/lifter-frees-a-dead-rank.md).

## A node that turns deaf in its pause

Seed 139228 was 0.33 s late, and so were 86 of 200 other interleavings of its job. A node was paused for 1.35 s and cut off from receiving meanwhile. When it resumed, its heartbeats got out, which ended its silence.
It heard nobody, but had to give the others 0.65 s, since the whole job might have been paused. Only a partner that has been running knows better.

So until it hears again, a resumed process's heartbeats name the last one that it had. The partner counts the silence from there, and gives it at least 0.15 s and two round trips. Relays can vouch for it as usual.

| Try | Late, of that job's interleavings | Failed seeds of `--stalling` |
|---|--:|--:|
| Before | 86 of 200 | 0 of 1,000 |
| That rule, with any proxy's heartbeat taken for hearing | 81 of 1,000 | not run |
| But not that of a proxy which has just resumed too | 0 of 500 | 5: a stalled node's age cut short the time for another's verdict |
| Its age counts only if it raises the alarm itself | 0 of 500 | 0, but 7 of 3,000: it had heard nothing since the *partner* was paused |
| Only the time since the partner's own pause counts, and only from 0.25 s | 0 of 500 | 3 of 12,000, the same three as before the rule |

Of those three, one has data held up for long, which the manual names. In two, a stall of a full 1.3 s leaves the 20 ms of margin too small. They are a marked test.

The echo in a heartbeat looked like the natural sign, but it includes the time for which it was held, and so runs on in a deaf node.

## The committee's load, and a term for the number of nodes

A node that hears no majority, or is short of time, appeals to the seats. Each node sent at least one appeal in an interval, and rounded up, so 1,000 nodes sent twice the budget and 4,000 four times.
Now all together send at most 1,024 in an interval of 28 to 50 ms, or about 1,400 a second to a seat. In six simulated losses the busiest node got 1,650 datagrams for 1,735 among 1,000 nodes, and 981 for 1,195 among 3,000. The errors came within 31 ms of their old times.
Letting only the seats' neighbours appeal would leave out the very nodes whose links have died.

We expected five round trips to be too little for a large job's verdict, and built no term for its size, since they were enough. Six simulated losses each:

| Nodes | One way | Verdicts in time | Last error |
|--:|--:|--:|--:|
| 256 | 20, 50 and 80 ms | all | 1.58, 1.61 and 1.62 s |
| 1,000 | 85 ms | all | 1.78 s |
| 3,000 | 3 ms | all | 1.65 s |

The wait ends at 1.85 s, so little is left at 1,000 nodes. But any term would come out of the silence that is allowed, just where machines stall. Cuts and losses of several nodes were not played at those delays.

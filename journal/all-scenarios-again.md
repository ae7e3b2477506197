# Every fault scenario, the soak and the simulation, on new seeds

**No result was wrong, and no failure came from a change since c2d6a585.** Of 466 jobs, four failed. The soak failed too, and 16 of 225,024 simulated runs. Each is traced below.

| Scenarios | Commit | First seed | Jobs | Faults | Results | Failed |
|---|---|--:|--:|--:|--:|--:|
| all, those over emulated verbs too | 5c64cc6c | 13400000 | 187 | 292 | 1,781,406 | 0 |
| with the nodes dealt to two switches; none of `jammed_`, `cold_`, `verbs_`, `lent_` or `path_scenarios.py` | 5c64cc6c | 13410000 | 148 | 239 | 7,550,052 | 1 |
| those on request, but for `jammed_`, `cold_` and `verbs_` | c0af307b | 13420000 | 131 | 228 | 2,561,758 | 3 |

They ran one or two at a time on six cores, of a machine with 32 whose load was about 40 to 260. The first four minutes shared them with a build, by our mistake.
The first row's slowest error took 1.79 s. The `lent_` jobs ask for twelve cores, and only 2 of 6 reached their path, both times.

`md_through_faults.py` passed its five faults. `odd_values.py` had 500 calls right on 4 ranks and 200 on 10, through 24 stalls (seeds 13400000 and 13400001).

## The four jobs

| Job | What failed | Cause |
|---|---|---|
| `false_accusers` 13420029 | `verdict_arrives` | The known issue of neighbours that turn deaf. The survivors awaited the verdict and went on |
| `stopped_and_its_node_is_lost` 13410089 | `verdict_arrives` | The known issue of [a deaf node among stopped ranks](bugs/deaf-node-among-stopped-ranks.md). Without switches it fails 6 times of 6, here and at c2d6a585 |
| `switched_witnesses_cut_off` 13420110 | `blame_is_exact` | The checker and the manual knew only half of a rule |
| `rejoin_struck_again` 13420071 | a rank "went on after a lasting pause" | The way we started the driver |

**Deaf neighbours: two timers tie.** We had blamed busy cores. But `false_accusers` 6 failed 8 times of 9 on two cores, as often beside eight spinning processes, and 4 of 5 on six cores.
At c2d6a585 the first two figures were 9 and 6 of 9.

The middle one of three deaf nodes has no healthy neighbour to accuse it, so the roll call runs to its end: 1.35 s of silence and 0.35 s more.
The deaf nodes give up at `give_up_alone`, which is also 1.70 s, and can still say so. A verdict that is proposed after that binds nobody. In the job that we read, it came about 13 ms after the errors.
With `give_up_alone` at 1.80 s, 12 jobs of 12 passed. We did not keep that: it takes a third of the slack of every rank that is cut off, and no large job had been run with it.

**A majority without a witness.** Six nodes of nine, cut off from all three witnesses, reached a verdict and went on. A witness is needed only to settle a collective that is in doubt
(`safe_last_success`), and none was. c2d6a585 does the same. The checker found a quorum on neither side, and so wanted every rank blamed.
It now wants exactly the minority blamed, which is as before wherever one side is a quorum. Someone who had not written that change read it.
`late_verdicts` had the same fault: it refused all of six sound jobs in which the three witnesses of 16 nodes, and two or three of their neighbours, turned deaf.
To ask only for a majority would have been weaker. Without a witness it now also wants a rank in that majority that was not in doubt of the failed call, and the six pass.
It still gives no credit for a deaf witness's vote, which the majority can hear. None of the six needed that.

**A pause that was cut short.** The log had a pause of 3 s, but the rank ran again after 0.26 s, which is harmless. Two replays failed as well, one of them at c2d6a585, so we first took it for an old bug.
All three failures came in the second in which the shell that had started the driver ended. The kernel sends SIGHUP and SIGCONT to an orphaned process group with a stopped member.
That fits the records: under `nohup` the rank went on, and without it the rank was restarted. We did not catch the signal itself. Ten further replays passed. Keep that shell alive.

## The soak

In 30 minutes at 5c64cc6c, 64 spinning ranks on two cores had 12,224 right results and no error. **But it failed `nothing_is_left`**, as [once before](independent-check-7.md).
A step took 35 s on average, the client votes on stopping after every third, and the driver allowed 60 s. The order came just after a vote. All ranks ended within 7 s of the next one.
A run of two minutes at c2d6a585 failed in the same way, with steps of 27 s. The loads differed, so those two times are no comparison of speed.

We replaced that limit. Each call now has 60 s, and so has all that follows the vote; the whole wait has 240 s. A review refused our first version, which would have waited for ever for a job that never stops.
**The new test has not had a run of 30 minutes.** It passes the failed run's record and a run of seconds, and its first version passed one of two minutes. The longest call in that record took 59.6 s, so the limit has no slack.

## The simulation

| Commit | First seed | Modes | Runs | Failed |
|---|--:|--:|--:|--:|
| 5c64cc6c | 13400000 | 20 | 160,016 | 12 |
| 98346939 with the change of cd1f0724 | 14400000 | 20 | 65,008 | 4 |

The modes are those of `tests/recovery/sim/CMakeLists.txt`. All failures were of `--shrink --queued 200`, among 2,000 and 600 seeds: "a survivor cannot go on". CI's 200 seeds have none.
We read the first twelve. Each had 32 nodes, lost a witness, and left ranks in doubt of a call. In seven, some ranks had an agreed verdict that let it succeed (13440028). In five, all were in doubt (13441229).
These are [the two known cases](overtime.md), but at a shorter delay than we had seen them.

Two bugs at `--queued 400` are older. Of 600 seeds:

| | c2d6a585 | 5c64cc6c | Cause |
|---|--:|--:|---|
| An error is up to 0.1 s late | 6 | 3 | Some ranks see a kill at once, by a reset. One whose first news took 250 ms adds only its node's least lag to that news's age (seed 35) |
| The verdict lacks a lost rank | 4 | 3 | The dead node's last heartbeat arrives over 0.35 s after the alarm, so it is excused from the roll call as being behind a queue. Only the rank first suspected is blamed (seed 50) |

## Nodes ordered by switch

The checker took `lc_comm_node` for the launcher's `--node`, by which faults are logged. It now keeps both, and `OrderedBySwitch` in `check_test.py` fails without that.
Four `switched_` scenarios strike nodes whose numbers have moved. One guess is left: if two nodes have no record of a communicator, the checker numbers them there in the order of their ranks.

## Ranks that await the verdict beside ranks that do not

No test had mixed them. Two now do, at a round trip of 0.6 s. A rank that shrinks at once is refused. The others get the verdict and shrink, and their new communicator fails for lack of the refused.
If they are a quorum of it, they shrink again and go on. If not, they are refused too, and nobody waits for ever. All 38 jobs passed.

## Not covered

Real jobs after c0af307b, which leaves out the change to the node's board; `lent_` on twelve cores; the soak without privilege; RDMA hardware; several machines.

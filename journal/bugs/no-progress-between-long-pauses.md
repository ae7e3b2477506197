# No progress between long pauses

**Showed.** A job that ran for 0.7 s between pauses of 1.6 s neither completed nor failed another call. In `fault_sim --starved`, 7 seeds of 300,000
ran out of time for the same reason, and which ones moved with every change of the protocol.

**Cause.** After a pause of over 1.45 s a rank is in quarantine for 0.95 s, in case others have given up and their alarms were lost. Each further
pause began that again.

**Fix.** If a long pause comes within 1.9 s of running since the last, one rank of the node also asks every other node whether the communicator is frozen
there. Once all have said no, to a question put after the pause, the quarantine ends (`protocol/recovery/quarantine.hpp`). A single pause is waited
out as before. `models/resume.pml` now has lost alarms, the quarantine and the inquiry.

That first left out communicators of over 160 nodes, and processes with over about 900 pairs of a communicator and a node. Now the questions of all
communicators [share datagrams](verdicts-of-many-communicators.md), so a node counts once. And above 80 nodes, the nodes count steps in lockstep with their
neighbours on a Chord ring: nobody can take 2 log *n* + 1 steps unless every node has taken one meanwhile, which a frozen node never does
(`protocol/recovery/lockstep.hpp`, `models/lockstep.pml`).

**Test.** `faults.a_job_makes_progress_between_long_pauses`, `faults.hundreds_of_communicators_make_progress_between_long_pauses` and `recovery.StopAndGo.*`. With this and [the proxy's pace](starved-rank-and-lost-heartbeats.md),
`fault_sim --starved` passed 320,000 new seeds. Its other modes of small jobs passed 20,000 each, except for two seeds of `--queued 110 --cut`, which fail
in the same way without the change.

**Cost.** Two new kinds of datagram, and two more words on the recovery board. After repeated pauses, each node asks all others, 64 of them every 50 ms.
The lockstep takes about 340 datagrams a node at 1,000 nodes.
Nothing completes in the slice after the first pause.

**What failed.** The word of a quorum is not enough: ranks give up because they lack a quorum, so it is the paused quorum that must hear from the rest.
The model shows it (`BUG_A_QUORUM_IS_ENOUGH`). Asking a node's ranks in turn, at doubling intervals, failed 2 starved seeds of 20,000, both with 40% loss:
most ranks that were asked were starved too. The inquiry now keeps its pace, and returns to the rank that last answered.

The lockstep cannot replace the direct inquiry. It needs each node to run some 2 log *n* times, and used for all sizes it failed 13 of 492
starved seeds, though none of 10,000 with `--paused-again`. That was when only a node's first rank took steps, which is [fixed since](starved-first-rank-held-up-the-inquiry.md).

A second reading found that ten questions from every node crowd out the alarm, at a node that stays paused. With 64 nodes, 750 datagrams came before it
and not 120, where a socket usually holds 500. All nodes together now leave at most 160 questions with a silent one, whatever the number of communicators
(`recovery.StopAndGo.InquiriesDoNotCrowdOutTheVerdictOnARankThatStaysPaused`). It also found that `fault_sim` never judged a success after an inquiry, since it held
only a lone pause to that promise. `--paused-again` does, and catches three bugs planted in the inquiry. If the ranks that gave up unheard have also exited,
the resumed quorum can succeed at their call, with or without the inquiry: [the guarantees](../../docs/guarantees.md) name that case, and this mode leaves it out.

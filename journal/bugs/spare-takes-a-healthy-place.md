# A waiting replacement took the place of a healthy machine

**Showed.** Two machines ran the MD example, and a `--replacement` for node 1 was waiting. Rank 0 was killed at step 700. Its new process and the
spare formed a world while node 1, which held the only copy of the state, was still waiting for its error. The run went back to step 0, with no
message. An independent tester of the operator's tools found it.

**Cause.** A launcher came to the rendezvous only once its own ranks asked, and a place went to whoever was there. Waiting ranks also counted
for more than having been in the job.

**Fix.** In a job that takes replacements, a launcher calls node 0 every half second, and stays if the rendezvous is open. That keeps its place,
but starts nothing until its ranks ask. Node 0 gives a place away only after it has listened for 1.7 s without hearing from the machine that
has it. The clock only picks among lineups that the majority rule allows, so that two sides never both go on does not depend on it.

**What failed.** A wait alone would not do: ranks may compute for any time before they notice a failure. What is left is a machine whose
*launcher* is frozen or cut off for those 1.7 s while a spare waits. It is replaced, with whatever state only
it held. No rule avoids that for a freeze of any length (see below). So a program's state must outlive a machine, as [the guide](../../docs/md-loop.md#5-finish-on-all-ranks) says
(`launch.ReplacementOpenBugs`). The time does not grow with `LATECOMER_TIMEOUT`.

Two ideas would tell such a machine from one without power: its kernel still answers a TCP probe, and the other machines still hear it if only its path to node 0 is cut.
We wrote neither, because neither tells it from a machine that must be replaced. A launcher that is frozen for good answers every probe just as one that thaws after a time T,
and a path that is cut for good gets the same testimony as one that heals at T. Up to T the two histories are the same packet for packet. A frozen container [counts as lost](../../docs/failures.md), and the job cannot rejoin with the first of
each pair, so a rule must give its place away at some time, and then it also replaces the second for every T beyond that. A rule that never does leaves the job to fail with a spare
at hand, and loses the state of all machines.

So no complete fix is possible, as a second reader confirmed. But that reader showed that a partial one is: hold the place until shortly before the start-up timeout, while the machine's kernel answers.
That would save a launcher that thaws by then. We declined it, without writing it, since it would delay every replacement of a hung machine by two minutes.

Another tester found two holes. The 1.7 s were remembered from one try to the next, though the machine had come back in between: the time for which the rendezvous was closed is now taken off. And a launcher whose ranks had all failed held its place while it waited for their leftovers. It now leaves at once (`NorOfOneThatHasComeBackBetweenTwoTries`, `AMachineWithoutRanksLeavesItsPlaceThoughADaemonLivesOn`).

A third found two more. If node 0 itself was cut off, every place counted as vacant, and went to whoever called first. The time now counts only while node 0 hears the spare
(`NorOfOneThatWasSilentOnlyWhileTheSpareWasToo`). And short tries with long gaps never admitted a replacement. Node 0 now listens through the gaps while one waits (`AReplacementComesInThoughEachTryIsShort`).

A launcher that has had SIGTERM keeps its place until its last rank has ended, for `--grace` at most. That is right: its ranks may be writing the checkpoint that the replacement will read
(`AMachineThatIsToldToEndKeepsItsPlaceOnlyWhileItsRanksSave`).

**Test.** `launch.Restarts.ASpareTakesNoPlaceOfAMachineThatComputesForLong`, `bootstrap.Launchers.OneWhoseRanksAreBusyKeepsItsPlaceAndLetsNobodyIn`.

**Cost.** A replacement for any node but 0 comes in 1.7 s after it has reached the open rendezvous, and as much again after a failed try. Node 0's kernel refuses two calls a second
from each launcher, and at most 500 in all. While node 0 is unreachable, such a call can delay a launcher's exit or its rejoin by 1.7 s. A machine whose ranks hang
is replaced only once its launcher has been ended.

# A waiting replacement took the place of a healthy machine

**Showed.** Two machines ran the MD example, and a `--replacement` for node 1 was waiting. Rank 0 was killed at step 700. Its new process and the
spare formed a world while node 1, which held the only copy of the state, was still waiting for its error. The run went back to step 0, with no
message. An independent tester of the operator's tools found it.

**Cause.** A launcher came to the rendezvous only once its own ranks asked, and a place went to whoever was there. Waiting ranks also counted
for more than having been in the job.

**Fix.** In a job that takes replacements, a launcher calls node 0 every half second, and stays if the rendezvous is open. That keeps its place,
but starts nothing until its ranks ask. Node 0 gives a place away only after it has listened for 1.7 s without hearing from the machine that
has it. The clock only picks among lineups that the majority rule allows, so that two sides never both go on does not depend on it.

**What failed.** A wait alone would not do: ranks may compute for any time before they notice a failure.

**A frozen launcher** was still replaced after those 1.7 s, with whatever state only its ranks held. So a launcher now leaves an idle connection with node 0 whenever it comes to the
rendezvous (`src/bootstrap/tethers.hpp`). While a newcomer asks for its place, node 0 writes a byte to that ten times a second, and holds the place while they are acknowledged. The hold ends once some waiting rank has
only a quarter of its time limit left, or 5 s if that is more. The newcomer starts its ranks meanwhile, and their limit counts too. We did not probe a port: once the launcher was dead, a stranger or the replacement could take it.

| With default settings, a machine that is... | |
|---|---|
| killed, unplugged, or replaced at its own address | is replaced after 1.8 s |
| frozen for 15 s, also after node 0 has been replaced | keeps its place |
| frozen, and unplugged 4 s later | is replaced after 5.9 s |
| frozen for good | is replaced after 90 s |

**Still open** (`launch.ReplacementOpenBugs`). A launcher loses its place if it is cut off from node 0 for 1.7 s, or frozen beyond the hold. There is no hold if a rank's time limit is under about 7 s, or if
the connection is missing: it was reset, node 0 has been replaced in this very rejoin, or node 0's limit on open files is under 64, and 4 for each machine, and 16 for each of its own ranks.
So a program's state must outlive a machine, as [the guide](../../docs/md-loop.md#5-finish-on-all-ranks) says.

No complete fix is possible, as a second reader confirmed. A launcher that is frozen for good answers every probe just as one that thaws after a time T,
and a path that is cut for good looks like one that heals at T. Up to T the two histories are the same packet for packet. The job cannot rejoin with the first of
each pair, so a rule must give its place away at some time, and then it also replaces the second for every T beyond that. A rule that never does leaves the job to fail with a spare
at hand, and loses the state of all machines.

Another tester found two holes. The 1.7 s were remembered from one try to the next, though the machine had come back in between: the time for which the rendezvous was closed is now taken off. And a launcher whose ranks had all failed held its place while it waited for their leftovers. It now leaves at once (`NorOfOneThatHasComeBackBetweenTwoTries`, `AMachineWithoutRanksLeavesItsPlaceThoughADaemonLivesOn`).

A third found two more. If node 0 itself was cut off, every place counted as vacant, and went to whoever called first. The time now counts only while node 0 hears the spare
(`NorOfOneThatWasSilentOnlyWhileTheSpareWasToo`). And short tries with long gaps never admitted a replacement. Node 0 now listens through the gaps while one waits (`AReplacementComesInThoughEachTryIsShort`).

A fourth found three regressions in the hold.

- The idle connection is made first, which put three more round trips before a launcher was heard. At a round trip of 0.3 s a healthy machine lost its place. That connection now counts as
  hearing it (`bootstrap.RejoinHost.*`).
- The connections were allowed without counting the descriptors of node 0's own ranks, so under a low limit a job never started. They are now kept only if the limit is twice what
  everything needs (`TethersTakeNoDescriptorsThatTheHostNeeds`).
- The spare started its ranks only after the hold, too late for a program that is slow to reach `lc_init`. It now starts them after 1.7 s, as it did before there was a hold, and only the try waits.
  A shorter hold would only have moved the threshold.

A launcher that has had SIGTERM keeps its place until its last rank has ended, for `--grace` at most. That is right: its ranks may be writing the checkpoint that the replacement will read
(`AMachineThatIsToldToEndKeepsItsPlaceOnlyWhileItsRanksSave`).

**Test.** `launch.Restarts.ASpareTakesNoPlaceOfAMachineThatComputesForLong`, `bootstrap.Launchers.OneWhoseRanksAreBusyKeepsItsPlaceAndLetsNobodyIn`, `launch.FrozenLauncher.*`.

**Cost.** A replacement for any node but 0 comes in 1.7 s after it has reached the open rendezvous, and as much again after a failed try. Node 0's kernel refuses two calls a second
from each launcher, and at most 500 in all. While node 0 is unreachable, such a call can delay a launcher's exit or its rejoin by 1.7 s. A machine whose ranks hang
is replaced only once its launcher has been ended.

A launcher that is frozen for good is replaced after 90 s of the default 120, instead of 1.7 s, unless it is killed. The try then has the last quarter of the limit, or 5 s. If the launcher thaws, the spare's
ranks have run up to `lc_init` for nothing, and fail there at their timeout. The spare is then gone, as a tester of that change showed (`test_a_freeze_that_ends_well_leaves_the_spare_for_a_later_loss`).
We kept it: before the hold, such a freeze used up the spare too, and lost the machine's state. Node 0 keeps a descriptor for each machine,
with a keep-alive a minute, and each call to an open rendezvous takes two connections. The start-up protocol has version 5.

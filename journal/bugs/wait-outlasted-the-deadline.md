# Four holes in the one deadline

An independent tester of [the deadline](busy-link-delays-the-error.md) found these.

**Showed and cause.**

- A node behind a queue heard the alarm late, and gave the lost peer the longer silence of a busy link, which ended after the deadline.
- A path that is seldom measured kept the lag of a queue that was long gone. That dated the trouble too early, and cost the verdict.
- If a node's representative died just before its ranks gave up, nobody told the others. A paused quorum then resumed to another error.
- Under the MPI shim, a loop over one-sided calls heard of a loss 0.3 s after the library did, which may itself take 1.85 s.

**Fix.** No wait for a peer outlasts the deadline. Only the lag of the heartbeat that the silence follows counts. The first rank of a node to give up says so itself. The shim waits 80 ms.

**Test.** `Deadline.NobodyBehindAQueueWaitsForAPeerBeyondIt`, `Supervisor.AQueueThatIsGoneTakesNoTimeFromAVerdict`, `RollCall.ARankThatGivesUpSaysSoIfItsRepresentativeCannot`, and
`test_one_sided_calls_return_it_in_time_without_a_quorum` in `tests/mpi/whole_step_test.py`.

**Cost.** A few more datagrams when a rank gives up.

**Still open.** A node that a second cut isolates before the alarm has reached it counts its 2 s from that cut, since it cannot have heard of the first
(`faults.nor_does_one_that_cuts_a_survivor_off_before_the_alarm`).

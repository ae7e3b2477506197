# A ballot that outlives the error

**The problem.** The error is due in 2 s, and the ballot ended with it. In the fault simulation with 400 ms one way, only 3 of 100 jobs that lost a node had a verdict, so the rest could not shrink.

**The design.** A rank that has given up only answers. If its program calls `lc_comm_await_verdict`, it goes into *overtime*: it gossips and coordinates again, until the verdict or 1.7 s without news.
Its withdrawal from the shrink is taken back, unless a peer has been told of it. The roll call is held even after ranks have given up, and lasts two round trips.

- *Let every rank go on by itself.* Not built: ranks that never shrink would gossip for a minute, and fill the sockets of paused ones, which need room for the verdict.
- *Never withdraw.* Not built: a program that neither shrinks nor frees after such an error is promised to keep nobody waiting.
- *Change `lc_comm_failure` once the verdict is there.* Not built: an error is promised to be permanent. `lc_comm_job_rank` tells who is left instead.

| `fault_sim --shrink --queued MS`, 100 seeds | a verdict with some error | all survivors go on, at d354367e | and with growing timeouts |
|---|--:|--:|--:|
| 200 | 99 | 100 | 100 |
| 400 | 3 | 98 | 98 |
| 600 | 0 | 89; in 8 the shrink never returned | 97 |

**What the first version got wrong.**

- Rival ballots are news, so overtime could last for ever. A ballot was replaced after 0.75 s at most, which suits a deadline of 2 s, but not a proposal that takes longer to arrive.
  Once a rank has given up, that timeout now grows with each round. So either a ballot succeeds, or the timeout outgrows overtime and the shrink is refused.
- The MPI shim shrinks the world to hear of further losses, and took the new communicator's ranks to be those that it had told the program of. After a late verdict they are more, and it would have
  written past a buffer. It now shrinks only after an agreed error, as it did in effect before. We found that by reading the callers, not by a test.
- The mark on the node's board that says "withdrawn" stayed, so no neighbour would ever have answered a roll call for that rank again.
- Ranks that got the same error at the same moment raced. On a busy machine the first three to shrink asked for the other four, whose watchdogs answered that they had withdrawn, and no quorum was left
  (`narrowed_link_as_the_rest_stop`, 9300094). A program now has 0.4 s before that is said.

**A wrong guess.** We let overtime last three round trips, up to 3.6 s. But a rank that does not speak for its node measures its first round trip far too long, and was refused only after 5.3 s. It has one length again.

**Survivors cannot always go on.** A program takes it that the same calls have succeeded on every rank of a shrunk communicator. A rank that has failed a call in doubt may be one behind.
So the verdict names the last success from which one may go on, and other ranks are refused. Two cases are left:

- A node behind a queue of 1 s had not heard of the last commit at its deadline, in 6 of 8 real jobs. The others shrink twice, and go on without it. Only a program that restores its state could keep it, as in a rejoin.
- A proposal is made just before all ranks give up, and lets a call succeed that they then fail. All are refused, though they agree with each other: seeds 74 and 80 at 400 ms.
  Comparing the ranks' successes in the new communicator's first collective would cure that. The count must then be carried through further shrinks until such a collective has succeeded.

**The model.** `models/ballot.pml` first only restated the rule for going on, and so could not fail. Now three programs work out their successes as `Communicator::conclude` does, beside the ballot, and
all that go on must agree: 771,863 states, and five planted bugs. One of those shows only with three programs. Two programs beside a node of two signers hold too, but take 17.6 million states, so CI leaves that out.

**The outside checker** still demands an agreed error wherever a quorum could be reached. It has gained `survivors_are_alike`, `late_verdicts` and `refusals_are_prompt`.
A review found that our first change had weakened it, in ways that no failing test could show:

- A late verdict escaped three checks of blame, and its quorum was checked only after a sole fault. Both kinds of verdict now pass through the same checks of blame.
- The end of any fault restarted a shrink's clock. Now only one does that brings ranks back to a rank without a quorum.
- A refusal had 4 s. It has the 2 s of an error, which the library also aims to give at 1.7 s.
- In `quitter_without_a_verdict` the cut healed during overtime, so nobody quit. That node now never shrinks, and `quitter_that_shrinks_after_all` keeps the other case.

## Why the wait is a call of its own

At first `lc_comm_shrink` itself waited (32864ecb), and the figures above are of that. The outside check then failed 5 of 206 jobs, in which most nodes had been paused for 2 s.
Its client follows the released documents: it shrinks after any error, and strikes out the ranks that the error names. The error named nobody, the shrink succeeded with one rank fewer, and the client took sums of ten ranks for sums of eleven.
Our own MPI shim had needed mending for the same assumption, which should have warned us. A line in the changelog would not have saved such a program, so the shrink refuses again unless the program has asked to wait.

# One dead link evicted a machine, beside a late rank or after an all-to-all

**Found by** an independent tester (a model) of the networks.

**Showed.** A link between two of four machines died. The data did not go round it if a rank was 0.1 s late, or if the job had made an all-to-all before.

**Causes.** A relay served only a target to which it was connected, and a rank that is not its node's first made such connections only when its own data stalled. And the four relays that were tried could all be on the target's own machine.

**Fix.** There is one relay for each third node, and it connects to any rank. A rank that knows no third node takes those nodes' first ranks after 0.4 s.

**Test.** `faults.data_goes_round_a_dead_link_to_a_late_rank_that_is_not_first`, which failed before.

## Three regressions of that fix

An independent tester (a model) of the late fixes found three ways in which one dead link now evicted a machine, where f3f81d39 had gone round it.

| Trigger | Cause | Now |
|---|---|---|
| The third node had lost its first rank | The relays were each node's lowest rank in the job | They are the first ranks of a communicator in use |
| The link died after the peer's machine had taken a dial, or passed only the shortest packets | That machine counted as within reach for good | It gets relays once its process has answered no ping for 0.4 s |
| `LATECOMER_PATH_SETUP` was set | No relay was taken without a connection to it | One is, after that time |

Each has a test in `tests/faults/detection/delays_test.py` that failed before.

The same tester then showed the first with a frozen rank, whose idle connection still counted as healthy. With one relay for each node, that hid its living neighbours. f3f81d39 could take such a rank too. Relays are now members of a communicator in use, and `faults.data_goes_round_a_dead_link_beside_a_frozen_rank_that_was_left_out` has that.

One case is open, and f3f81d39 has it too. If the link is dead first, and the rank that relays round it then freezes, the shrunken job loses a healthy machine as well (3 of 3). The rule about members did not mend it, and its cause has not been traced.

## One late error that is not explained

In a whole run of CI at 7fcd0e1f, `faults.a_whole_cut_does_not_put_off_the_error_for_a_cut_of_tcp` failed. The cut-off rank had its error after 2.19 s, from the dialer. By the test's length, the second cut was the one after 0.5 s.
In about 1,000 further runs of that case, up to 48 at once on 32 cores, it usually took 1.75 s, and at most 1.89 s. The test is unchanged.

Two guesses are untested. The stall may have been noticed late, since the dialer's limit counts from then. Or the process or its machine stood still, which also makes `PathTest` begin again.

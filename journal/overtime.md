# A ballot that outlives the error

**Not in the product yet.** d354367e has it, and can be cherry-picked. `tests/faults/promises.py` and `history.py` still assume that the ballot ends with the error, the real fault scenarios have not been played on it, and its model is thin.

**The problem.** The error is due in 2 s, and the ballot ended with it. In the fault simulation with 400 ms one way, only 3 of 100 jobs that lost a node had a verdict, so the rest could not shrink.

**The design.** A rank that has given up only answers. If its program calls `lc_comm_shrink`, it goes into *overtime*: it gossips and coordinates again, until the verdict or 1.7 s without news.
Its withdrawal from the shrink is taken back, unless a peer has been told of it. The roll call is held even after ranks have given up, and lasts two round trips.

- *Let every rank go on by itself.* Not built: ranks that never shrink would gossip for a minute, and fill the sockets of paused ones, which need room for the verdict.
- *Never withdraw.* Not built: a program that neither shrinks nor frees after such an error is promised to keep nobody waiting.

| `fault_sim --shrink --queued MS`, 100 seeds | a verdict with some error | all survivors go on |
|---|--:|--:|
| 200 | 99 | 100 |
| 400 | 3 | 98 |

**Survivors cannot always go on.** A program takes it that the same calls have succeeded on every rank of a shrunk communicator. A rank that has failed a call in doubt may be one behind.
So the verdict names the last success from which one may go on, and other ranks are refused. Two cases are left:

- A node behind a queue of 1 s had not heard of the last commit at its deadline, in 6 of 8 real jobs. The others shrink twice, and go on without it. Only a program that restores its state could keep it, as in a rejoin.
- A proposal is made just before all ranks give up, and lets a call succeed that they then fail. All are refused, though they agree with each other: the two seeds above, 74 and 80.
  Comparing the ranks' successes in the new communicator's first collective would cure that. The count must then be carried through further shrinks until such a collective has succeeded.

`models/ballot.pml` has the rule for going on. It has no time, so overtime adds nothing else to it.

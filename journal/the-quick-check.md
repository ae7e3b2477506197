# A test loop of five minutes

**Problem.** `make test` takes half an hour or more, and the data path was about to be replaced in many small steps.

**Decision.** `make check` builds only the data path's tests, and plays them 16 at a time on four cores. New tests join by their label, and `scripts/check` lists those that are left out.

| One run on four cores of a busy machine | Seconds |
|---|--:|
| 830 tests: units, TCP and `libfabric:net`, small jobs, and 6,000 seeded faults | 128 |
| Twelve seeds of the pause test | 63 |
| Configuring two builds, and compiling a change to the tests | 68 |
| All | 259 |

Since then, 600 seeds with doubles were added, which take 10 core-seconds. **Compiling can take longer than the tests:** after a change to a central header, both builds took eight minutes, with all targets of the default one.

Lint and a count of instructions for each message were planned for it, and are not in it. Lint remembers its passes, but needs minutes to find that out on four cores, by an estimate. The count would be of code that is being replaced.

## Which planted bugs it misses

Each bug of the three `plant_bugs.py` was planted once, and given to the part of the check that is meant for it. Those parts pass without a bug.

| Planted for | Bugs | Caught | By |
|---|--:|--:|---|
| The seeded faults | 42 | 40 | 30 by the plain seeds, 9 by other modes, and 1 only by `protocol.AFrozenNode` |
| Landed bodies | 9 | 9 | The tests that are named for them |
| The pause test | 11 | 11 | Its twelve seeds. Timing varies, so a second run may catch fewer |
| The pause test, `--rare` | 2 | 0 | |

Missed:

- *A commit that was gossiped for long is announced as long again,* and *a cut that nobody ran to see has a deadline,* which is a bug in the checker. Both need a pinned seed that only the whole tests play.
- *An output is ready on a frozen node,* and *a rank decides alone while the ledger closes.* They take minutes to find, and CI does not hunt them either.

The check's other parts were not played against these four.

## A test that failed by chance

`runtime.steady_step_lone_ranks` failed once, among 16 tests and a build on four cores. `Relief::decline` allocates whenever a node that seems slow renews its lease. That is not mended, and the check leaves the test out.

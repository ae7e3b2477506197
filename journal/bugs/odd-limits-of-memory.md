# Locked memory, many shared results, many groups, and an older library

**Found by** independent testers (models) of sites and of the tools, and a reviewer (a model) of our assumptions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `mlockall(MCL_FUTURE)`, each communicator took 1 GiB. | The kernel filled every window as it was mapped. | A window is then mapped without access, unlocked, and opened. To do that always failed `lc_init` under a policy against `mprotect`. | `open.OddPrograms` |
| So did each one that had carried a vector before `mlockall(MCL_CURRENT)`. | That fills every page that can be read. | A window is reserved without access, and opened 16 MiB at a time, as far as it is used. | `open.OddPrograms` |
| The 1,025th shared result that was held failed its communicator. | The node's pool lists 1,024 blocks. | A full pool gets a successor. The search takes longer with every result that is held. | `Resources.ThousandsOfSharedResultsMayBeHeld` |
| A stopped rank was evicted if its user had hundreds of groups. | They pushed the signals out of the page of `/proc/PID/status` that we read. | The groups are skipped. | `hundreds_of_groups` in `tests/faults/detection/odd_sites_test.py` |
| A rank that had turned undumpable was called lost at the next split. | Its files can no longer be opened through `/proc`, as if it had ended. | It then hands them out over the socket that containers use. | `open.OddPrograms` |
| A program started with an older library, and died of a missing symbol at its first loss. | Calls were bound lazily, and the soname is the same. | GCC binds them at the start (`noplt`), and the Fortran module takes the address of its newest. Symbol versions would not do: for a library that has none, the loader only warns. | `open.OddPrograms` |

**Left.** With Clang, link with `-z now` to have an older library refused.

**Cost,** not timed. A few system calls for each 16 MiB that a process first uses.

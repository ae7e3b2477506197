# A test's script lost its INT

**Found by** CI: `launch.ExitCodes` failed once, since the rank never ran its trap and was killed after the grace.

**Cause,** inferred. Without our launcher, Bash lost 4 of 3,527 such signals in a loop of short children, and none of 4,304 in a loop without children. Under the launcher, 1,433 more runs did not show it.

**Fix.** The test's loop starts no child. Its signals and assertions are as before.

**Cost.** The script spins until its signal comes.

**A second reader** (a model) found the test as strict: its signal is sent before the loop begins, so the children had no part in it. That reader then measured the other ways in which our scripts wait, without our launcher, 6,000 times each:

| Shell | Signal | Waits by | Lost |
|---|---|---|--:|
| Bash | INT | a loop of children | 4 |
| Bash | TERM | the same | 0 |
| Dash | INT | the same | 0 |
| Bash | USR1 | `read` | 51 |
| Bash | USR1 | a loop of `read -t` | 0 |

The other tests that trap INT use Dash. `usr1_is_passed_on` in `launch.HostsBySsh` waited by `read`, and now does so in a loop.

## Two more tests that could fail by chance

- `launch.Namespaces.AKillDuringTheTrial*` timed 2 s among the tests that share cores. Under AddressSanitizer, with 11 busy processes a core, it failed 48 times of 48. With five, the error came after 0.4 s, but the launcher's exit up to 2.8 s after the kill. It now has a lane.
  In 3 of those 48 runs the kill showed as a reset, whose wording the test did not know.
- `has_entered_mpi_finalize` in `mpi.RareLosses` printed from a signal handler, on a timer that could fire before the other ranks were ready. The rank that freezes now stops its neighbour too. It was not seen to fail.

# A launcher destroyed the last copy of a checkpoint

**Showed.** `lc_restore` gave `LC_ERR_CHECKPOINT_LOST` though the holder of one copy had only been paused or cut off. A tester found three ways:

- A rank was paused, and its keeper crashed and was restarted. The launcher then killed the paused one.
- The ranks of a launcher with two nodes were paused, and nothing crashed. It killed them all.
- A machine was cut off for 8 s beside a waiting replacement, and a rank elsewhere crashed and was restarted. The machine lost its place after 3.2 s. This one is in 0.2.0 too, for state that a program keeps itself.

**Cause.** Both rules counted who was *missing* from the rejoin. A restarted rank is there, but empty. And they took a launcher for a node.

**Fix.** Each waiting rank tells its launcher whether it has its state, and which parts it holds ([`stock.hpp`](../../src/bootstrap/stock.hpp)).
A stopped rank is killed, and a silent machine replaced early, only if all ranks elsewhere have their state, and every part is among the waiting ranks'. The rule for node 0 under `--spares` had the same hole.

**Test.** `launch.StoppedRanks` has the first two, `launch.KeptPlaces` the third, and `launch.SpareRuleTest` that of node 0.

**Cost.** A rank that stays frozen beside such a loss ends the job, as it did in 0.2.0. A silent machine's replacement starts its ranks only once all others wait.
A machine that stays away for three quarters of the limit still loses its place, whatever it holds.

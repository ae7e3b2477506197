# The rig hung where real-time priority is allowed

**Showed.** `benchmarks/rig/engine_costs.py` never ended when run as root, and took every core of the machine with it. The rig's own test passed, as it has only three nodes.

**Cause.** The rig divides the monotonic clock. The lifter waits on a condition variable, which turns its 50 ms into a time of that clock. The kernel's own clock
had long passed it, so each wait ended at once: one thread in every process spun at the top real-time priority.

**Fix.** The stand-in scales such a deadline back, for condition variables and for the futexes behind futures. The library is unchanged.

**What lost.** Leaving the lifter out on the rig needs a switch in the library, and the next wait until a time would spin again.

**Test.** `rig.Rig` waits for 1 ms of a clock that is 200 times slow. That took 0.05 ms, and takes 200.

**Cost.** None in the library.

# A killed rank can hold a core at the top priority

**This is open.**

**Showed.** We kept a beat at real-time priority 50 on each of eight cores, while the tests of the lanes ran there. One beat was held up for 1.19 s, and the kernel logged that it had throttled real-time threads. No test that ran then takes such a priority.

**Cause.** The last thread of a process to exit frees its memory, at its own priority. That can be the *lifter*, which waits at priority 99 wherever the process has the right.
In 20 runs of the tests that map gigabytes, `ps` found a running `lc-lifter` without any memory in 16 samples, 0.1 s or more apart. A beat was held up for 1.53 s, and five more for 0.16 to 0.30 s. The largest of those ranks has page tables for 96 GiB.

**What it can cost.** Whatever is bound to that core waits meanwhile, be it a survivor or one of the kernel's own threads. We have seen no rank evicted for it, and have not shown that it reaches other cores.

**Not fixed.** A thread cannot lower its priority after `SIGKILL`, and without the lifter a rank that turns real-time starves its own heartbeats. A lifter that shares no memory with its rank would do.
The five tests `faults.a_long_fork_*` now run alone in CI, like the others that keep the kernel's threads from a core. They are otherwise unchanged.

# The gossip of hundreds of nodes overloaded the cores that they shared

**Found by** an independent tester (a model) of the promises. Among 200 nodes on 8 or 16 busy cores, one fell silent. In 10 jobs of 18, errors were late or had no verdict, and up to 102 healthy ranks were refused the shrink.

**Cause.** We counted the datagrams by kind, and the watchdogs' time. Among 250 nodes, each sent about 150 of gossip and 16 final states, at 28 us of a core apiece. The 1.3 core-seconds must fit into 0.5 s.

- Each change went to all 15 links at once, or 41 from a seat. So did each promise and acceptance, which only the 27 seats need.
- All links had the state again every 30 to 50 ms. That alone is 500 datagrams a second from each node, which fills four cores.
- The roll call ended after a fixed time, though answers were still pouring in. Those that had not arrived were blamed.

**Fix.** A node tells four links of a change at once, and two of an old state, and reads in between. The ballot is news only between seats.
The roll stays open until no answer has come for 0.1 s, or for 0.75 s once errors have been returned.

**Tests.** `recovery.ManyNodes.*` and `recovery.RollClosing.NobodyIsBlamedWhileAnswersKeepComing`.

**Cost.** A lost datagram is repeated later in a job of over five nodes, though other links bring the same news. With two neighbours lost at 120 ms one way, 10 runs of 1,500 failed the simulation's checks, against 2 before. None of 300 did at 100 ms, and 90 ms are promised.

# A long workload took all memory

**Found by** an independent tester (a model) of sites' limits.

**Showed.** `workload karsvik --steps 2400000`, and a sweep of a billion steps, ended in `bad_alloc`.

**Cause.** Bursts were drawn for the whole run, about 850 million of them. The simulator's estimate of its memory left out the steps.

**Fix.** The table of bursts is played again and again anyway, so beyond 200 steps it stops at four million. Rows that cannot fit are refused before they are drawn, with the number that would, and the estimate counts steps.

**Test.** `cli.LongRuns`.

**Cost.** A seed gives other bursts than before where the table is cut short: at 1,024 nodes, from about 12,000 steps on.

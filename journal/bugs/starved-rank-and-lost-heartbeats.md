# A starved rank was evicted for four lost heartbeats

**Showed.** `fault_sim --starved --first 1010365`, one seed of 300,000: a false alarm with 5% loss, on a node of two ranks.

**Cause.** A running rank that is overdue answers a probe every 50 ms. A starved one cannot, and its proxy sent a heartbeat only every 100 ms, from
up to 300 ms after the rank had last run. In this seed the rank ran once in between, which put the proxy off again. Only four datagrams were sent
in the 750 ms, and all were lost.

**Fix.** A proxy sends at the pace of probes. Enough losses in a row will always look like a cut, but it now takes more of them.

**Test.** `recovery.StopAndGo.AStarvedRankOutlastsAFewLostHeartbeats`, since the seed moves with the code. 320,000 new starved seeds passed.

**Cost.** While a rank that has partners is starved, its proxy sends twice the datagrams, and asks the kernel twice as often.

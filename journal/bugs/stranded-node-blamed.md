# A healthy node was blamed if all its links had died

**Showed.** An independent tester of [the deadline](busy-link-delays-the-error.md) found it in `fault_sim`, at seed 9200900825. Half of the job lost power just as another rank was paused, and a healthy node was blamed with them.

**Cause.** The pause raised the alarm after 0.7 s. Gossip could not bring it to a node whose links had all died, and that node would notice their silence only after 1.35 s, when the roll was closed.

**Fix.** The committee calls the absent nodes whose links are all absent too.

**Test.** `recovery.Isolated`, which failed 100 seeds of 100. Now 2,000 pass.

**Cost.** Each seat sends up to four more datagrams every 75 ms of a roll call.

# A cut went unseen while a node's watchers were stopped

**Showed.** In a job of four nodes that waits for stopped ranks, five ranks were stopped and node 0 was cut off. No rank on the other nodes got an error.

**Cause.** A node got a deputy only when all three of its heartbeat senders had stopped. But different rings lead to different nodes, so a
neighbour was unwatched as soon as the first had.

**Fix.** Where stopped ranks are waited for, all running ranks of such a node take over the first ring, which crosses every cut that isolates somebody.

**Test.** `faults.a_cut_is_seen_while_the_nodes_watchers_are_stopped`, and `StoppedPeers.AndACutOfANodeWhoseWatchersAreAllStopped`.

**Cost.** While a node's first rank is stopped, each of its other ranks exchanges heartbeats with that rank's partners.

**What failed.** One deputy at a time. A second reading stopped them one after another during a cut, and each began its timeout afresh: two such stops
put the error at 2.4 s (`StoppedPeers.AndACutWhileItsWatchersAreStoppedOneAfterAnother`).

# A cut went unseen while a node's watchers were stopped

**Showed.** In a job of four nodes that waits for stopped ranks, five ranks were stopped and node 0 was cut off. No rank on the other nodes got an error.

**Cause.** A node got a deputy only when all three of its heartbeat senders had stopped. But different rings lead to different nodes, so a
neighbour was unwatched as soon as the first had.

**Fix.** Where stopped ranks are waited for, a node's lowest running rank takes over the first ring, which crosses every cut that isolates somebody.

**Test.** `faults.a_cut_is_seen_while_the_nodes_watchers_are_stopped`, and `StoppedPeers.AndACutOfANodeWhoseWatchersAreAllStopped`.

**Cost.** A few more heartbeats while a node's first rank is stopped.

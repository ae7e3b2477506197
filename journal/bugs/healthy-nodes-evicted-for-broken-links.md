# Healthy nodes were evicted for others' broken links

**Showed.** If two of eight nodes lost TCP, each shrink evicted one more healthy node. A node that was cut from 13 of 15 others got one of them
blamed. Of two nodes without TCP, either was.

**Cause.** When everyone answered the roll call, the complaint with the lowest rank won. A node that is cut off complains about all of its peers.

**Fix.** The roll call also gathers the links that each node finds broken, and the verdict blames a least cover of them, chosen greedily.

- One link says nothing about its ends. So after about 0.55 s of a stall, both ends send a byte to eight nodes spread over the job, and the transport's ordinary
  reports say which of those stall too. That needs nothing of a transport, and the evidence is there before the alarm, so the verdict does not wait for it.
- A link that is only quiet may be congested. It decides between two ends, and gets nobody blamed. Beside a link that the transport has given up, one that has
  stood still for about a second counts as broken too. Silence alone costs one node for each verdict, since it may be over.
- A node with a rank that was paused or starved says so, and its silence then counts for nothing. Otherwise the node between two paused ones would be the least cover.
- Of two halves, the one with node 0 stays. If no majority would be left, nobody is blamed, and a shrink keeps all ranks. If that happens again after
  the same number of collectives, the verdict is not binding, and the shrink is refused. No program then loops for ever, also if the fault spares the barrier.

Paxos is indifferent to which value is proposed, so the models are unchanged.

**Test.** `faults.two_nodes_without_tcp_are_the_ones_evicted`, `faults.a_node_cut_from_many_is_the_first_to_go`, `faults.of_two_nodes_without_tcp_the_first_goes_on`,
`faults.a_lasting_outage_of_tcp_ends_the_shrinking` and `recovery.Blame.*`. `blame_is_exact` no longer accepts either of two nodes. In 24 random jobs of 3 to 12 nodes,
of which a minority lost TCP, the first verdict named exactly those, after 1.31 s at most.

**Cost.** A recovery datagram grows by 5 bytes, and by 10 for each of up to 32 links. A long stall opens up to eight connections at each end. Those can meet a cut link
that the job was not using, and fail a job whose own data had meanwhile gone round the first. An agreed error may now name no rank. Only 32 links are kept, so a
larger rack without TCP takes more than one shrink.

**Not fixable.** If a single link is cut and all others work, its two ends see the same, whichever of them has the fault. Removing either explains it.

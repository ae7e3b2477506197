# Over libfabric's software providers, a wrong MTU took 20 s, and a cut of TCP blamed healthy nodes

**Showed.** Over `net`, the scenario `link_with_small_mtu` had no error in time, and `tcp_node_cut_off` could blame healthy nodes.

**Cause.** A software provider may crawl, so its paths were given ten times the timeout. The TCP connection beside it carried only pings, which a small MTU lets through, and went to no third node, so it could not tell which end was cut off.

**Fix.** After 0.2 s [the frames themselves go over TCP](fabric-sent-nothing-again.md), which tests the path as it does in any job. If TCP stalls too, it is also connected to three other peers, to go round the path or to tell which end is cut off.

**Test.** `SoftwareLinks` in `tests/rdma/detours_test.py`. That of the MTU failed before. That of the cut shows its bug only now and then, and passed the one time that it was played against the old code for this fix.

**Cost.** TCP's clock starts 0.2 to 0.25 s after the fault. In six jobs of each kind, errors came within 1.58 s of a wrong MTU and 1.40 s of a cut of TCP.

# A new node 0 gave a place back that the old one had granted

**Found by** the developer (a model) of [the grants](spare-wipes-a-living-ranks-files.md), by reading.

**Showed.** A replacement had started its ranks, and node 0 was replaced before their first world. The old machine came back and got its place again, though the second copy might have overwritten its files.

**Cause.** Only node 0's launcher remembered a grant.

**Fix.** Node 0 tells all other launchers of a grant, and lets the newcomer start only once each has repeated it. They bring their grants to every later rendezvous.
To let only the newcomer carry it lost: the old machine may reach the new node 0 first.

**Test.** `bootstrap.Launchers.ANewHostLearns*`, and `a_new_node_0_gives_no_granted_place_back` in `launch.LostPlaces`.

**Cost.** One more round trip before a replacement starts, and 16 bytes in two messages for each place that was ever replaced.

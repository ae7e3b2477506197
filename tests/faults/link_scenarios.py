"""Links that are not cleanly up or down: they lose some kinds of packet, or hold a full queue."""

from actions import Cut, DropDatagrams, Kill, Narrow
from choices import LOADS, Choices

# For tbf. It lets whole 64 KiB packets into the queue, which then has no room for small ones.
LARGE_BURST = "70k"


class LinkScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def link_with_small_mtu(self):
        """All of one node's large packets vanish, and no ICMP message says so."""
        nodes = self._some_nodes(1)
        self._drop_large_packets(nodes, self._rest(nodes))

    def link_with_small_mtu_between_two(self):
        """Of at most three nodes, every two exchange vectors."""
        self._set_sizes([self._random.randint(1, 3) for _ in range(self._random.choice([2, 3, 3]))])
        first, second = self._random.sample(self._nodes, 2)
        self._drop_large_packets([first], [second])

    def _drop_large_packets(self, nodes, others):
        self._set_load(*self._random.choice(LOADS[:5]), "--shrink")
        self._add(Cut(nodes, others, 4.0, mtu=self._random.choice([576, 1280, 1450])))

    def link_without_tcp_and_half_its_datagrams(self):
        self._cut_tcp_and_drop(DropDatagrams([], 4.0, percent=50))

    def link_without_tcp_and_with_gaps(self):
        self._cut_tcp_and_drop(DropDatagrams([], 4.0, gap_ms=300,
                                             period_ms=self._random.choice([450, 600, 900])))

    def _cut_tcp_and_drop(self, drop):
        self.tcp_node_cut_off()
        (cut,) = self.plan.actions
        drop.nodes = cut.nodes
        self._add(drop, cut.after_s)

    def link_full_of_own_packets(self):
        """As `narrowed_link` at its slowest, but the full queue drops heartbeats too."""
        narrow = self.narrowed_link()
        narrow.mbit_s, narrow.burst = 5, LARGE_BURST

    def link_full_of_other_packets(self):
        """The job cannot drain this queue."""
        self._flooded_link(seconds=5.0)

    def link_full_and_a_kill(self):
        """The other nodes are a quorum without the one behind the queue, which is not to blame."""
        self._set_sizes([self._random.randint(1, 3)
                         for _ in range(self._random.choice([5, 5, 6, 7, 9]))])
        narrow = self._flooded_link(seconds=8.0)
        self._add(Kill(self._one_rank(self._rest([narrow.node]))),
                  narrow.after_s + self._random.uniform(2.5, 4))

    def _flooded_link(self, seconds):
        self._set_load(*self._random.choice(LOADS[:4] + LOADS[6:9]), "--shrink")
        return self._add(Narrow(self._random.choice(self._nodes), self._random.choice([5, 20]),
                                seconds, flooded=True), 0.5 + self._instant())

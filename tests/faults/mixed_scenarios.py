"""Scenarios that draw completion, buffers, data, lateness and links apart from each other and from
the fault, so that paths which are tested one by one elsewhere also meet."""

from actions import Cut, Filter, Kill, Narrow, Pause
from choices import Choices
from network_scenarios import RESET

DATA = [[], ["--binades", 3], ["--owned"], ["--owned", "--binades", 3], ["--weight-binades", 300],
         ["--hard-sums", 1], ["--hard-sums", 1, "--weight-binades", 120],
         ["--hard-sums", 2, "--binades", 3], ["--hard-sums", 1, "--owned"], ["--hard-sums", 1000]]


class MixedScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def _any_job(self, load=None, completion=None, straggler=None, slow=True):
        """Returns a time by which the library has adapted to it."""
        choose = self._random.choice
        load = load or choose(["step"] * 5 + ["sizes", "sizes", "others", "threads"])
        self._set_load("--load", load, "--shrink", "--keep", 2048, "--compute-us", 700,
                       "--completion", completion or choose(["agreed", "local", "local"]),
                       "--order", choose(["overlapped", "overlapped", "blocking"]),
                       "--buffers", choose(["shared", "private", "in-place"]),
                       "--vector-bytes", choose([300_008, 512 << 10, 1 << 20]), *choose(DATA))
        if straggler is None:
            self.plan.arguments += choose([[], ["--late-us", 400], ["--late-us", 20_000],
                                           ["--late-us", 30_000, "--late-rank", *self._one_rank()]])
        else:
            self.plan.arguments += ["--late-us", 50_000, "--late-rank", straggler]
        if slow and self._random.random() < 0.3:
            self.plan.link_mbit_s, self.plan.cross_traffic = 600, False
        if self._random.random() < 0.6:
            self.plan.settings["LATECOMER_PIECE_BYTES"] = str(choose([8, 16, 32]) << 10)
            self.plan.settings["LATECOMER_ROW_NODES"] = str(choose([2, 3, 4, 16]))
        return 1 + self._instant()

    def _passing_fault(self):
        choose, node = self._random.choice, self._some_nodes(1)
        offset = choose([32, 40, 60, 84, 100, 1000, 1400])
        damage = f"ip length > {20 + offset} @th,{8 * offset},8 set 0x5a"
        return choose([
            Filter(self._some_nodes(2), f"ip protocol tcp numgen inc mod 20 == 0 {damage}", 0.5),
            Filter(node, f"ip protocol tcp {damage}", 0.2),
            Filter(node, f"ip protocol tcp numgen inc mod 200 == 0 {RESET}", 0.5),
            Filter(node, f"ip protocol tcp limit rate 1/hour burst 1 packets {RESET}", 0.3),
            Filter(self._nodes, f"ip protocol tcp {RESET}", 0.1),
            Pause(self._rank_or_node(), 0.15)])

    def _passing_faults(self, start_s, count):
        for turn in range(count):
            self._add(self._passing_fault(), start_s + turn)

    def mixed_loss(self):
        after_s = self._any_job()
        self._add(self._any_fault(self._random.choice(self._nodes)), after_s)

    def mixed_passing_faults(self):
        self._passing_faults(self._any_job(), 4)

    def mixed_sums_in_a_library_buffer(self):
        """Results overwrite the input while pieces of it may have to be sent again."""
        after_s = self._any_job("step")
        self.plan.arguments[self.plan.arguments.index("--buffers") + 1] = "shared-in-place"
        self._passing_faults(after_s, 2)
        self._add(self._any_fault(self._random.choice(self._nodes)), after_s + 2)

    def mixed_damaged_handshake(self):
        """Connections are made again while the options of every SYN-ACK are being damaged."""
        after_s, node = self._any_job("step", slow=False), self._some_nodes(1)
        self._add(Filter(self._nodes, "tcp flags & (syn | ack) == syn | ack @th,288,8 set 0x5a", 0.6),
                  after_s)
        self._add(Filter(node, f"ip protocol tcp {RESET}", 0.1), after_s + 0.15)

    def mixed_damaged_window_scale(self):
        """The same, but the option survives with another value: byte 39 becomes 0."""
        after_s, node = self._any_job("step", slow=False), self._some_nodes(1)
        self._add(Filter(self._nodes, "tcp flags & syn == syn @th,312,8 set 0", 0.6), after_s)
        self._add(Filter(node, f"ip protocol tcp {RESET}", 0.1), after_s + 0.15)

    def mixed_passing_faults_and_a_loss(self):
        after_s = self._any_job()
        self._passing_faults(after_s, 1)
        self._add(self._lasting_loss(self._some_nodes(1)), after_s + self._random.uniform(0, 0.3))

    def mixed_straggler_among_passing_faults(self):
        """It goes on, and overwrites its buffers, while what it sent may have to be sent again."""
        self._passing_faults(self._any_job("step", "local", *self._one_rank()) + 1, 4)

    def mixed_straggler_lost_when_just_ready(self):
        node = self._some_nodes(1)
        straggler = self._one_rank(node)
        self._any_job("step", "local", *straggler)
        self.plan.arguments += ["--trap-cycle", self._random.randint(6, 9)]
        self._trap("ready", 1000, self._random.choice([straggler, self._ranks_on(node)]))
        self.plan.stop_after_s = 7.0

    def mixed_straggler_and_a_loss(self):
        node = self._random.choice(self._nodes)
        after_s = self._any_job("step", None, *self._one_rank([node])) + 1.5
        self._add(self._any_fault(self._random.choice([node, *self._some_nodes(1)])), after_s)

    def mixed_some_give_up(self):
        """They overwrite their buffers, and then the rest resume and may ask for those."""
        after_s = self._any_job(self._random.choice(["step", "sizes"]), "local")
        paused = self._some_nodes(self._random.randint(len(self._nodes) // 2, len(self._nodes) - 1))
        self._add(Pause(self._ranks_on(paused), self._random.uniform(1.3, 2.6)), after_s)

    def mixed_kills_in_a_row(self):
        """Errors come at once, and inputs are overwritten while other nodes are still summing."""
        self._set_sizes([self._random.randint(1, 2) for _ in range(9)])
        after_s = self._any_job("step", "local")
        for turn, node in enumerate(self._random.sample(self._nodes[1:], 5)):
            self._add(Kill(self._ranks_on([node])), after_s + 0.5 * turn + self._instant() / 10)

    def mixed_narrowed_link(self):
        after_s = self._any_job("step", slow=False)
        self._add(Narrow(*self._some_nodes(1), self._random.choice([5, 10, 20]), 4.0), after_s)

    def mixed_tcp_cut(self):
        after_s, nodes = self._any_job(), self._some_nodes(1)
        self._add(Cut(nodes, self._rest(nodes), 4.0, only_tcp=True), after_s)

    def mixed_one_node(self):
        """Its ranks exchange short vectors without any agreement."""
        self._set_sizes([self._random.randint(2, 8)])
        self._any_job(self._random.choice(["small", "sizes", "sizes", "others"]), slow=False)
        for _ in range(self._random.randint(1, 2)):
            self._add(self._kill_or_pause(self._one_rank()))

    def mixed_ulimits(self):
        after_s = self._any_job(self._random.choice(["step", "sizes", "others"]))
        self.plan.ulimits = self._random.choice([[f"--fsize={1 << 30}"], [f"--as={4 << 30}"],
                                                 [f"--fsize={600 << 20}", f"--as={2 << 30}"]])
        self._add(self._any_fault(self._random.choice(self._nodes)), after_s)

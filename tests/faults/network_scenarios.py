"""Scenarios that need a network of their own to cut, narrow or intrude on."""

import math

from actions import Cut, Filter, Kill, KillLaunchers, Narrow, Pause, Reboot, Trap
from choices import LOADS, PATH_SETUP_S, Choices

RESET = "reject with tcp reset"
FORGET = """tcp flags & syn == syn add @flows { tcp sport . tcp dport }
            tcp sport . tcp dport != @flows drop"""


class NetworkScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    # ---- The network ----

    def node_cut_off(self):
        nodes = self._some_nodes(1)
        self._add(self._cut(nodes, self._rest(nodes)))

    def partition(self):
        nodes = self._some_nodes(len(self._nodes) // 2)
        self._add(self._cut(nodes, self._rest(nodes)))

    def one_way_partition(self):
        nodes = self._some_nodes(self._random.choice([1, len(self._nodes) // 2]))
        sides = self._random.sample([nodes, self._rest(nodes)], 2)
        self._add(self._cut(*sides, one_way=True))

    def single_link(self):
        first, second = self._random.sample(self._nodes, 2)
        self._add(self._cut([first], [second], one_way=self._random.random() < 0.4))

    def large_job_cut(self):
        self._set_load(*self._random.choice([["--vector-bytes", 256 << 10], ["--load", "small"]]),
                       "--compute-us", 20_000, "--shrink")
        nodes = self._some_nodes(self._random.choice([1, len(self._nodes) // 2]))
        others = self._random.choice([self._rest(nodes), self._rest(nodes)[:1]])
        self._add(self._cut(*self._random.sample([nodes, others], 2), self._random.random() < 0.4))

    def brief_cuts(self):
        for turn in range(3):
            nodes = self._some_nodes(self._random.randrange(1, len(self._nodes)))
            self._add(Cut(nodes, self._rest(nodes), self._log_uniform(0.05, 0.3),
                          self._random.random() < 0.3), turn + self._instant() / 2)

    def frozen_machine(self):
        """A suspended virtual machine neither runs nor buffers what is sent to it."""
        nodes, seconds = self._some_nodes(1), self._log_uniform(0.1, 6)
        start_s = self._add(Cut(nodes, self._rest(nodes), seconds)).after_s
        self._add(Pause(self._ranks_on(nodes), seconds), start_s)

    def frozen_quorum(self):
        """As `paused_quorum`, but no alarm waits for the resumed, and the rest may be gone."""
        self._set_load("--load", "small", "--order", "blocking", "--late-us", 50_000)
        self._set_sizes([2] * self._random.choice([2, 2, 4, 12]))
        running = [2 if len(self._nodes) == 12 else self._nodes[-1]]  # It is no witness of many.
        start_s = self._add(Pause(self._ranks_on(self._rest(running)), 2.8)).after_s
        self._add(Cut(self._rest(running), running, 2.5), start_s + 0.2)

    def frozen_quorum_awaiting_a_rank(self):
        """The cut swallows the alarms, and may heal before or after the pause ends."""
        self.paused_quorum_awaiting_a_rank()
        (pause,) = self.plan.actions
        pause.seconds = round(self._random.uniform(1.7, 3), 4)
        cut_s = round(pause.seconds - self._random.uniform(0.3, 0.8), 4)
        self._add(Cut(self._nodes[:-1], self._nodes[-1:], cut_s), pause.after_s + 0.5)

    def frozen_quorum_with_commits_in_hand(self):
        """A batch commits on the quorum alone, whose ranks are paused before they wait for it."""
        self._pause_with_commits_in_hand("small")

    def frozen_quorum_with_shared_results_in_hand(self):
        """The same, and the calls that fail must leave no shared result behind."""
        self._pause_with_commits_in_hand("shared")

    def _pause_with_commits_in_hand(self, load):
        self._set_sizes([self._random.randint(1, 2) for _ in range(self._random.choice([4, 5, 7]))])
        self._set_load("--load", load, "--order", "overlapped", "--overlap-us", 300_000,
                       "--keep", 128)
        quorum, rest = self._nodes[:-1], self._nodes[-1:]  # The last node is no witness.
        start_s = self._add(Cut(quorum, rest, 2.5, one_way=True)).after_s
        self._add(Pause(self._ranks_on(quorum), 2.5), start_s + 0.33)

    def power_loss(self):
        """Its connections are not closed."""
        nodes = self._some_nodes(1)
        start_s = self._add(Cut(nodes, self._rest(nodes), 3.0)).after_s
        self._add(KillLaunchers(nodes), start_s + 0.1)

    def rebooted_node(self):
        self._add(Reboot(self._some_nodes(1)[0], self._log_uniform(0.02, 1.5)))

    def intruder(self):
        self.plan.intruder = True
        self.plan.stop_after_s = 3.0

    def intruder_hides_a_loss(self):
        self.plan.intruder = True
        self._add(Pause(self._ranks_on(self._some_nodes(1)), 3.0), 1 + self._instant())

    def congested(self):
        self._set_load("--vector-bytes", 1 << 20, "--shrink")
        self.plan.link_mbit_s = self._random.choice([50, 100, 200])
        if self._random.random() < 0.7:
            self._add(self._kill_or_pause(self._rank_or_node()), 1 + self._instant())
        else:
            self.plan.stop_after_s = 3.0

    def bypassed_link(self, binades=3):
        """On slow links vectors are packed, and go round a cut. Then a relay may fail too."""
        self.plan.sizes = [self._random.randint(1, 2) for _ in range(self._random.randint(3, 6))]
        self._nodes = list(range(len(self.plan.sizes)))
        self._set_load("--vector-bytes", 2 << 20, "--binades", binades, "--shrink",
                       "--order", self._random.choice(["overlapped", "blocking"]),
                       "--buffers", self._random.choice(["shared", "private", "in-place"]))
        self.plan.link_mbit_s, self.plan.cross_traffic = 400, False
        first, second, third = self._random.sample(self._nodes, 3)
        cut = Cut([first], [second], self._random.uniform(1.5, 4), self._random.random() < 0.4)
        start_s = self._add(cut, 2 + self._instant()).after_s
        if self._random.random() < 0.5:
            self._add(self._any_fault(third), start_s + self._random.uniform(0, 1.5))

    def bypassed_wide_link(self):
        """The same with vectors that cannot be packed."""
        self.bypassed_link(binades=41)

    def quitter_without_a_verdict(self, stay_with="failed"):
        """A node answers the roll call, which a brief pause holds open, and is then cut off.

        The others shrink when the cut has long healed, so that only its own word can free them.
        """
        self._set_sizes([self._random.randint(1, 2) for _ in range(self._random.choice([5, 7, 9]))])
        unlucky, slow = self._random.sample(self._nodes, 2)
        loss, survivors = self._loss_among_stayers(spare=[unlucky, slow], stay_with=stay_with)
        self.plan.actions = [Kill(loss.ranks, loss.after_s + 0.02)]
        self._add(Pause(self._one_rank([slow]), 0.33), loss.after_s)
        self._add(Cut(self._rest([unlucky]), [unlucky], 1.9, self._random.random() < 0.5),
                  loss.after_s + self._random.uniform(0.08, 0.2))
        self._dawdle(survivors, 4.2)

    def quitter_that_shrinks_after_all(self):
        """The same, but the node awaits the verdict at once, and the cut heals meanwhile."""
        self.quitter_without_a_verdict(stay_with=("nothing", "own")[self.plan.seed % 2])

    def false_accusers(self):
        """A minority is deaf or cut off for long, and so suspects its healthy neighbours."""
        count = self._random.choice([3, 5, 7, 9, 13, 20, 32])
        self._set_sizes([self._random.randint(1, max(2, 24 // count)) for _ in range(count)])
        self._set_load(*self._random.choice([["--vector-bytes", 256 << 10], ["--load", "small"]]),
                       "--compute-us", self._random.choice([2000, 20_000, 200_000]), "--shrink")
        lost = self._random.choice([1, 1, max(1, count // 4), (count - 1) // 2])
        nodes = self._random.choice([self._some_nodes, self._stretch])(lost)
        if count <= 9 and self._random.random() < 0.4:
            self.plan.link_mbit_s = 200
        self._add(Cut(self._rest(nodes), nodes, 3.0, self._random.random() < 0.7))

    def false_accusers_on_both_sides(self):
        """A healthy node's two neighbours are deaf for long, or stop and come back in time."""
        count = self._random.choice([5, 7, 9, 13, 32])
        self._set_sizes([self._random.randint(1, max(2, 24 // count)) for _ in range(count)])
        self._set_load("--vector-bytes", 256 << 10, "--shrink",
                       "--compute-us", self._random.choice([2000, 200_000]))
        nodes = self._stretch(3)[::2]
        self._add(self._random.choice([
            Cut(self._rest(nodes), nodes, 3.0, one_way=True),
            Pause(self._ranks_on(nodes), round(self._random.uniform(0.6, 1.2), 4))]))

    def long_pause_of_all(self):
        """Nothing completes for a second afterwards. That must raise no alarm, and delay none."""
        ready_s = self._slow_links() if self._random.random() < 0.6 else self._instant()
        self.plan.cross_traffic = self._random.random() < 0.3
        pause = self._add(Pause(self._ranks_on(self._nodes), self._log_uniform(1.5, 3)), ready_s)
        self.plan.stop_after_s = ready_s + pause.seconds + 3
        nodes = self._some_nodes(1)
        loss = self._random.choice([None, None, Kill(self._rank_or_node(nodes[0])),
                                    Cut(nodes, self._rest(nodes), 6.0)])
        if loss:
            self._add(loss, ready_s + 1)

    def over_libfabric(self):
        self.plan.settings["LATECOMER_TRANSPORT"] = "libfabric:net"
        self._add(self._any_fault(self._random.choice(self._nodes)))

    # ---- Faults of TCP alone, which datagrams do not share ----

    def tcp_damaged_bytes(self):
        """The rule mends TCP's checksum. It hits some packets for long, or all for a moment."""
        self._set_load(*self._random.choice(LOADS[:5] + LOADS[9:12]))
        one_in, seconds = self._random.choice([(1, 0.3), (20, 2), (200, 2)])
        offset = self._random.choice([32, 40, 60, 84, 100, 1000])
        self._add(Filter(self._some_nodes(2), f"ip protocol tcp numgen inc mod {one_in} == 0"
                         f" ip length > {20 + offset} @th,{8 * offset},8 set 0x5a", seconds))

    def tcp_one_reset(self):
        for turn in range(3):
            self._add(Filter(self._some_nodes(1), f"ip protocol tcp limit rate 1/hour burst 1 packets"
                             f" {RESET}", 0.3), turn / 2 + self._instant())

    def tcp_all_reset(self):
        for turn in range(3):
            self._add(Filter(self._nodes, f"ip protocol tcp {RESET}", 0.1), turn + self._instant())

    def tcp_silent_connections(self):
        """A firewall forgets the connections that are open, and lets new ones through."""
        self._add(Filter(self._some_nodes(1), FORGET, math.inf))
        self.plan.stop_after_s = 3.0

    def tcp_node_cut_off(self):
        self._set_sizes(self.plan.sizes + [2] * (3 - len(self._nodes)))
        self._set_load(*self._random.choice(LOADS[:11]), "--shrink")
        nodes = self._some_nodes(1)
        self._add(Cut(nodes, self._rest(nodes), 4.0, only_tcp=True))

    def tcp_node_cut_off_in_any_job(self):
        """Also one of two nodes, and with communicators of two nodes inside."""
        nodes = self._some_nodes(1)
        self._add(Cut(nodes, self._rest(nodes), 4.0, only_tcp=True))

    def tcp_resets_and_a_kill(self):
        self.tcp_all_reset()
        self._add(Kill(self._rank_or_node()), self._random.choice(self.plan.actions).after_s + 0.05)

    # ---- Slow links, on which a stalled path is bypassed ----

    def slow_any_fault(self):
        ready_s = self._slow_links()
        self._add(self._any_fault(self._random.choice(self._nodes)), ready_s)

    def slow_brief_stall(self):
        self._stall(0.1, 1.2, self._slow_links())

    def slow_long_stall(self):
        """What it held up arrives when the buffers have long been used for other calls."""
        self.plan.stop_after_s = 12.0
        self._stall(2.1, 6, self._slow_links())

    def slow_many_stalls(self):
        ready_s = self._slow_links()
        for _ in range(6):
            self._stall(0.1, 3, ready_s + self._random.uniform(0, 4))

    def slow_loss_during_a_stall(self):
        """Of a relay, or of either end."""
        start_s = self._stall(3, 5, self._slow_links()).after_s
        self._add(self._any_fault(self._random.choice(self._nodes)),
                  start_s + self._log_uniform(0.05, 2))

    def slow_relays_fail(self):
        stall = self._stall(3, 5, self._slow_links())
        end = self._random.choice([stall.nodes, stall.others])
        sides = self._random.sample([end, self._rest(stall.nodes + stall.others)], 2)
        self._add(self._cut(*sides, self._random.random() < 0.5),
                  stall.after_s + self._log_uniform(0.05, 2))

    def slow_leaving_during_a_stall(self):
        stall = self._stall(0.5, 3, self._slow_links())
        self.plan.stop_after_s = max(0, stall.after_s + self._random.uniform(-0.5, 0.5))

    # ---- The same under congestion, where what goes round may take any time ----

    def jammed_loss_of_an_end(self):
        stall = self._jammed_stall(9.0)
        self._add(self._lasting_loss(self._random.choice([stall.nodes, stall.others])),
                  stall.after_s + self._random.uniform(0.5, 5))

    def jammed_loss_of_a_relay(self):
        """The relays are the nodes whose numbers are nearest to the ends'."""
        stall = self._jammed_stall(9.0)
        end = self._random.choice(stall.nodes + stall.others)
        relay = min(self._rest(stall.nodes + stall.others), key=lambda node: abs(node - end))
        self._add(self._lasting_loss([relay]), stall.after_s + self._random.uniform(0.5, 5))

    def jammed_loss_alone(self):
        """No path stalls, so the ballot has only the queues against it."""
        self.jammed_loss_of_a_relay()
        del self.plan.actions[0]
        self.plan.link_mbit_s = 20

    def jammed_for_good(self):
        self.plan.stop_after_s = self._jammed_stall(math.inf).after_s + 10

    # ---- One node's link narrows, and only the job's own traffic fills its queue ----

    def narrowed_link(self, seconds=4.0):
        self._set_load("--shrink", "--compute-us", 700, "--late-us", 400,
                       "--order", self._random.choice(["overlapped", "blocking"]),
                       "--binades", self._random.choice([3, 41]))
        return self._add(Narrow(self._random.choice(self._nodes), self._random.choice([5, 10, 20]),
                                seconds), 0.5 + self._instant())

    def narrowed_link_and_a_loss(self):
        """By then the queue must be short again, or the node behind it misses the verdict."""
        narrow = self.narrowed_link(seconds=7.0)
        self._add(self._lasting_loss(self._some_nodes(1)),
                  narrow.after_s + self._random.uniform(2.5, 4))

    def narrowed_link_as_the_rest_stop(self):
        """Their kernels go on sending, which must not be taken for a sign of life for long."""
        narrow = self.narrowed_link()
        self._add(Pause(self._ranks_on(self._rest([narrow.node])), 3.5),
                  narrow.after_s + self._random.uniform(0.02, 0.1))

    # ---- Paths that open slowly ----

    def cold_start(self):
        self._cold_paths("--keep", 512, loads=["step", "others", "threads", "splits"])
        self.plan.stop_after_s = PATH_SETUP_S + 5

    def cold_uneven_start(self):
        """One path of the ring opens after all the others, though well within the allowance."""
        self._cold_paths()
        self.plan.slower_path = self._stretch(2)
        self.plan.slower_by_ms = self._random.choice([200, 2000, 6000])
        self.plan.stop_after_s = 8

    def cold_after_compute(self):
        """The network forgets the idle paths. Then a node may be lost as they reopen."""
        self._cold_paths("--rest-us", 35_000_000, "--shrink")
        self.plan.stop_after_s = 50
        if self._random.random() < 0.5:
            self._add(self._lasting_loss(self._some_nodes(1)), self._random.uniform(36, 45))

    def cold_loss(self):
        """The survivors go on for longer than their new paths are given."""
        ready_s = self._cold_paths("--shrink")
        count = self._random.choice([1, 1, 2, 3, len(self._nodes) // 4, len(self._nodes) // 2 - 1])
        self._add(self._lasting_loss(self._stretch(count)), ready_s)
        self.plan.stop_after_s = ready_s + PATH_SETUP_S + 4

    def cold_loss_in_reversed_order(self):
        """One wide gap, also in the parts that a split has turned round."""
        self.plan.sizes, self._nodes = [2] * 64, list(range(64))
        ready_s = self._cold_paths("--shrink", loads=["threads"]) + 15
        self._add(Kill(self._ranks_on(self._stretch(self._random.randint(4, 12)))), ready_s)
        self.plan.stop_after_s = ready_s + 6

    def cold_split(self):
        """Its sides have many wide gaps, so nothing is promised of a shrink."""
        nodes = self._some_nodes(len(self._nodes) // 2)
        self._add(Cut(nodes, self._rest(nodes), 4.0, self._random.random() < 0.3),
                  self._cold_paths())

    def cold_loss_at_the_start(self):
        self._cold_paths("--shrink")
        self._add(self._lasting_loss(self._some_nodes(1)), self._log_uniform(0.01, 2))

    def cold_loss_in_a_shrink(self):
        """During it or just after, often beside the gap, where the new ring has its seam."""
        ready_s = self._cold_paths("--shrink")
        before, *gap, after = self._stretch(self._random.choice([3, 4, 5]))
        self._add(Kill(self._ranks_on(gap)), ready_s)
        second = self._random.choice([before, after, self._random.choice(self._rest(gap))])
        self.plan.trap = Trap("shrink", self._ranks_on([second]),
                              int(self._log_uniform(50, 1_000_000)),
                              self._random.choice([None, 4.0, 4.0]))
        self.plan.stop_after_s = ready_s + 8

    def cold_loss_at_the_seam(self):
        """Of a stretch that ends there, up to a split of the survivors in two."""
        ready_s = self._cold_paths("--shrink")
        ring = self._stretch(len(self._nodes))[::self._random.choice([1, -1])]
        self._add(Kill(self._ranks_on(ring[:2])), ready_s)
        count = self._random.choice([1, 1, 2, len(ring) // 2 - 2])
        start_s = ready_s + self._random.uniform(0.5, 4)
        self._add(self._lasting_loss(ring[2:2 + count]), start_s)
        self.plan.stop_after_s = start_s + 6

    def cold_link_cut_for_good(self):
        """At a distance that heartbeats or data may use, now or after a shrink."""
        start_s = self._random.choice([0, self._cold_paths("--shrink")])
        distance = self._random.choice([1, 2, 3, 4, 5, 6, 16]) % len(self._nodes) or 1
        ends = self._stretch(distance + 1)
        self._add(Cut(ends[:1], ends[-1:], math.inf, self._random.random() < 0.4), start_s)
        self.plan.stop_after_s = start_s + PATH_SETUP_S + 4

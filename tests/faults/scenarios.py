"""Turns a seed into a plan: a job, its load, and what happens to it when."""

import math
import random
from dataclasses import dataclass, field, replace

from actions import Cut, Kill, KillLaunchers, Pause, Reboot, Restart, Trap
from situation import COMMITTEE_LIMIT, Limits

PATH_SETUP_S = 15
# By then even the paths that lc_init did not need have opened.
WARM_S = 5
# Longer than any dawdling and the timeout together.
STAY_US = 7_000_000
LOADS = [
    *(["--load", "step", "--compute-us", 700, "--late-us", 400, "--order", order,
       "--buffers", buffers]
      for order in ("overlapped", "blocking") for buffers in ("shared", "private")),
    ["--load", "step", "--compute-us", 700, "--late-us", 20_000],
    ["--load", "step", "--buffers", "in-place", "--vector-bytes", 80 << 20],
    ["--load", "small", "--order", "blocking"],
    ["--load", "small", "--order", "overlapped"],
    ["--load", "small", "--order", "blocking", "--late-us", 3000],
    ["--load", "others", "--order", "blocking", "--late-us", 2000],
    ["--load", "others", "--order", "overlapped"],
    ["--load", "threads", "--compute-us", 700, "--vector-bytes", 1 << 20],
    ["--load", "splits", "--compute-us", 2000, "--keep", 512],
]


@dataclass
class Plan:
    name: str
    seed: int
    sizes: list  # Ranks on each node.
    in_lab: bool
    arguments: list
    actions: list = field(default_factory=list)
    trap: Trap | None = None
    # After start-up. By default the job is told to stop a while after the last action has ended.
    stop_after_s: float | None = None
    intruder: bool = False
    link_mbit_s: int | None = None
    cross_traffic: bool = True  # On links that are narrowed.
    crawls: bool = False
    path_setup_ms: int | None = None  # The network drops an idle path's packets for this long.
    slower_path: list | None = None  # Its two nodes.
    slower_by_ms: int = 0
    settings: dict = field(default_factory=dict)
    limits: Limits = Limits(startup_timeout_s=10)


class Planner:
    """Each public method is a scenario, and fills in the plan."""

    def __init__(self, name, seed, in_lab):
        self._random = random.Random(seed)
        node_count = self._random.choice([1, 2, 3, 4, 4, 5, 6, 7, 9] if name in WITH_ONE_NODE
                                         else [2, 3, 4, 4, 5, 6, 7, 9])
        if name.startswith("large_job"):
            node_count = self._random.randint(COMMITTEE_LIMIT + 1, 48)
        elif name in ON_SLOW_LINKS:
            node_count = self._random.choice([3, 4, 4, 5, 6, 7, 9])
        elif name in ON_COLD_PATHS:
            # Up to the committee's size, the library keeps every path open.
            node_count = self._random.choice([8, 13, 24, 33, 36, 38, 39, 40, 40, 40])
        in_lab = in_lab and (name in NEED_A_LAB or self._random.random() < 0.8)
        most = max(2, 9 // node_count)
        fewest = 2 if node_count == 1 else 1
        sizes = ([self._random.randint(fewest, most) for _ in range(node_count)]
                 if in_lab else [2] * node_count)
        arguments = ["--seed", seed, *self._random.choice(LOADS)]
        if self._random.random() < 0.7:
            arguments.append("--shrink")
        self.plan = Plan(name, seed, sizes, in_lab, arguments)
        self._nodes = list(range(node_count))
        self._witnesses = sorted({third * node_count // 3 for third in range(3)})

    # ---- Choices ----

    def _ranks_on(self, nodes):
        sizes = self.plan.sizes
        return [sum(sizes[:node]) + i for node in nodes for i in range(sizes[node])]

    def _rest(self, nodes):
        return [node for node in self._nodes if node not in nodes]

    def _some_nodes(self, count):
        return sorted(self._random.sample(self._nodes, count))

    def _one_rank(self, nodes=None):
        return [self._random.choice(self._ranks_on(nodes or self._nodes))]

    def _rank_or_node(self, node=None):
        nodes = self._some_nodes(1) if node is None else [node]
        whole = len(self._nodes) > 1 and self._random.random() < 0.5
        return self._ranks_on(nodes) if whole else self._one_rank(nodes)

    def _log_uniform(self, low, high):
        return round(math.exp(self._random.uniform(math.log(low), math.log(high))), 4)

    def _instant(self):
        return round(self._random.uniform(0.05, 0.6), 4)

    def _set_load(self, *arguments):
        self.plan.arguments = ["--seed", self.plan.seed, *arguments]

    def _add(self, action, after_s=None):
        action.after_s = self._instant() if after_s is None else round(after_s, 4)
        self.plan.actions.append(action)
        return action

    def _kill_or_pause(self, ranks):
        return self._random.choice([Kill(ranks), Pause(ranks, self._log_uniform(0.05, 10)),
                                    Pause(ranks, self._log_uniform(0.6, 4))])

    def _cut(self, nodes, others, one_way=False):
        return Cut(nodes, others, self._log_uniform(0.6, 5), one_way)

    def _any_fault(self, node):
        if self.plan.in_lab and self._random.random() < 0.3:
            return self._cut([node], self._rest([node]), self._random.random() < 0.3)
        return self._kill_or_pause(self._rank_or_node(node))

    def _trap(self, phase, longest_delay_us, ranks=None):
        pause_s = self._random.choice([None, self._log_uniform(0.05, 10), 4.0])
        self.plan.trap = Trap(phase, ranks or self._rank_or_node(),
                              int(self._log_uniform(5, longest_delay_us)), pause_s)

    def _slow_links(self, *arguments):
        """Pieces are then packed, and kept for a bypass. Returns a time when that has begun."""
        choose = self._random.choice
        self.plan.link_mbit_s, self.plan.cross_traffic = choose([300, 600]), False
        self.plan.settings["LATECOMER_PIECE_BYTES"] = str(choose([16, 32, 64]) << 10)
        self._set_load("--load", choose(["step", "step", "threads"]), "--shrink", "--keep", 4096,
                       "--vector-bytes", choose([1 << 20, 1_200_008]),
                       "--halo-bytes", choose([16 << 10, 16 << 10, 100_000]),
                       "--buffers", choose(["shared", "private", "in-place"]),
                       "--order", choose(["overlapped", "blocking"]),
                       "--binades", choose([3, 3, 41]), "--compute-us", 700,
                       "--late-us", choose([0, 400, 20_000]), *arguments)
        return 1.5 + self._instant()

    def _stall(self, shortest_s, longest_s, after_s):
        first, second = self._random.sample(self._nodes, 2)
        return self._add(Cut([first], [second], self._log_uniform(shortest_s, longest_s),
                             self._random.random() < 0.4), after_s)

    def _cold_paths(self, *arguments, loads=("step", "step", "step", "small", "others")):
        """Returns a time when the world's paths have opened."""
        choose, plan = self._random.choice, self.plan
        plan.path_setup_ms = choose([1000, 2000, 3000])
        plan.settings["LATECOMER_PATH_SETUP"] = str(PATH_SETUP_S)
        plan.limits = Limits(startup_timeout_s=50, lone_link_s=PATH_SETUP_S,
                             opening_s=plan.path_setup_ms / 1000)
        self._set_load("--load", choose(loads),
                       "--order", choose(["overlapped", "blocking"]), "--vector-bytes", 512 << 10,
                       "--compute-us", 20_000, "--late-us", choose([0, 20_000]), *arguments)
        return WARM_S + self._random.uniform(0, 4)

    def _stretch(self, count):
        """Consecutive nodes of the ring."""
        first = self._random.choice(self._nodes)
        return [(first + i) % len(self._nodes) for i in range(count)]

    def _lasting_loss(self, nodes):
        ranks = self._ranks_on(nodes)
        sides = self._random.sample([nodes, self._rest(nodes)], 2)
        return self._random.choice([Kill(ranks), Pause(ranks, 4.0),
                                    Cut(*sides, 4.0, self._random.random() < 0.3)])

    def _jammed_stall(self, seconds):
        """One path stalls where every queue is full, and a step takes seconds."""
        ready_s = self._slow_links() + 3
        self.plan.link_mbit_s, self.plan.cross_traffic = self._random.choice([20, 50, 100]), True
        self.plan.crawls = True
        self.plan.limits = replace(self.plan.limits, lone_link_s=math.inf)
        first, second = self._random.sample(self._nodes, 2)
        return self._add(Cut([first], [second], seconds, self._random.random() < 0.4), ready_s)

    def _loss_among_stayers(self, spare=(), loads=LOADS[:5] + LOADS[6:11]):
        """Ranks that do not go on outlive every deadline. Returns the loss and the survivors."""
        self._set_load(*self._random.choice(loads), "--shrink", "--stay-us", STAY_US, "--stay-with",
                       self._random.choice(["nothing", "own", "own", "failed", "failed"]))
        lost = self._rank_or_node(self._random.choice(self._rest(spare)))
        loss = self._add(self._random.choice([Kill(lost), Kill(lost), Pause(lost, 3.0)]))
        return loss, [rank for rank in self._ranks_on(self._nodes) if rank not in lost]

    def _set_sizes(self, sizes):
        self.plan.sizes, self._nodes = sizes, list(range(len(sizes)))

    def _room_for_quitters(self):
        """Enough ranks that some are usually left to go on."""
        count = self._random.choice([1, 3, 4, 5, 5, 7, 9])
        self._set_sizes([6] if count == 1 else [self._random.randint(1, 3) if self.plan.in_lab
                                                else 2 for _ in range(count)])

    def _quit(self, ranks, comm="w"):
        self.plan.arguments += ["--quit", ",".join(f"{rank}:{comm}" for rank in ranks)]

    def _dawdle(self, ranks, seconds):
        self.plan.arguments += ["--dawdle-ranks", ",".join(map(str, ranks)),
                                "--dawdle-us", int(seconds * 1e6)]

    def _quit_among(self, quitters, survivors):
        """They quit before the others shrink, at the same time, or after a wait for them."""
        self._quit(quitters)
        others = [rank for rank in survivors if rank not in quitters]
        late = self._random.choice([[], quitters, others])
        if late:
            self._dawdle(late, self._log_uniform(0.3, 2.5))

    # ---- Signals ----

    def one_rank(self):
        self._add(self._kill_or_pause(self._one_rank()))

    def rank_zero(self):
        self._add(self._kill_or_pause([0]))

    def one_node(self):
        self._add(self._kill_or_pause(self._ranks_on(self._some_nodes(1))))

    def witness(self):
        self._add(self._kill_or_pause(self._ranks_on([self._random.choice(self._witnesses)])))

    def all_witnesses(self):
        self._add(self._kill_or_pause(self._ranks_on(self._witnesses)))

    def majority(self):
        self._add(self._kill_or_pause(self._ranks_on(self._some_nodes(len(self._nodes) // 2 + 1))))

    def half_the_ranks(self):
        ranks = self._ranks_on(self._nodes)
        self._add(self._kill_or_pause(sorted(self._random.sample(ranks, len(ranks) // 2))))

    def whole_job_paused(self):
        """As by Ctrl-Z, or a batch system that suspends it."""
        self._add(Pause(self._ranks_on(self._nodes), self._log_uniform(0.5, 5)))

    def brief_pauses(self):
        for turn in range(3):
            self._add(Pause(self._rank_or_node(), self._log_uniform(0.05, 0.37)),
                      turn + self._instant() / 2)

    def two_at_once(self):
        first, second = self._random.sample(self._nodes, 2)
        start_s = self._add(self._any_fault(first)).after_s
        self._add(self._any_fault(second), start_s + self._random.uniform(0, 0.01))

    def second_during_recovery(self):
        first, second = self._random.sample(self._nodes, 2)
        start_s = self._add(self._any_fault(first)).after_s
        self._add(self._any_fault(second), start_s + self._random.uniform(0, 1.8))

    def resumed_after_the_rest_left(self):
        self.plan.stop_after_s = self._add(Pause(self._rank_or_node(), 6.0)).after_s + 0.5

    def paused_quorum(self):
        """The rest give up meanwhile, so what the paused had not yet started must fail."""
        self._set_load("--load", "small", "--order", "blocking", "--late-us", 3000)
        self.plan.sizes, self._nodes = [2, 2], [0, 1]
        self._add(Pause(self._ranks_on([0]), 2.5))

    def paused_quorum_awaiting_a_rank(self):
        """The paused have done their part, and a running rank then does its own, in vain."""
        paused_nodes = self._random.choice([1, 1, 2])
        self._set_sizes([self._random.randint(1, 2)] * paused_nodes + [4] if self.plan.in_lab
                        else [2] * (paused_nodes + 1))
        self._set_load("--load", "small", "--order", "blocking", "--late-us", 400_000,
                       "--cycles", 1, "--stay-us", self._random.choice([0, 2_000_000]),
                       "--stay-with", "failed")
        self._add(Pause(self._ranks_on(self._nodes[:-1]), 2.5), 0.3 + self._instant())

    def very_late_rank(self):
        self._set_load("--stall-us", 4_000_000, "--shrink")
        if self._random.random() < 0.6:
            self._add(self._kill_or_pause(self._rank_or_node()), self._random.uniform(0.5, 3))
        else:
            self.plan.stop_after_s = 2.0

    def restarted_rank(self):
        self._add(Restart(self._one_rank()[0], self._log_uniform(0.001, 1.5)))

    def all_launchers_killed(self):
        self._add(KillLaunchers(self._nodes))

    def large_job(self):
        """It has more nodes than its committee."""
        self._set_load("--vector-bytes", 256 << 10, "--compute-us", 20_000, "--shrink")
        count = self._random.choice([1, 3, len(self._nodes) // 3, len(self._nodes) // 2])
        self._add(self._kill_or_pause(self._ranks_on(self._some_nodes(count))))

    # ---- Settings, and errors that are asked for ----

    def longer_timeout(self):
        self.plan.limits = replace(self.plan.limits, timeout_s=8)
        self._add(Pause(self._rank_or_node(), self._random.choice([1.5, 9.0])))

    def missed_deadline(self):
        self.plan.limits = replace(self.plan.limits, deadline_s=2)
        self._set_load(*self._random.choice(LOADS[:4]), "--stall-us", 5_000_000, "--shrink")
        self.plan.stop_after_s = 3.0

    def aborted(self):
        self.plan.arguments += ["--abort", "--stall-us", self._random.randrange(5000)]
        self.plan.stop_after_s = 1.0

    # ---- Brief phases ----

    def during_start_up(self):
        self._trap("init", 30_000)

    def during_split(self):
        self._set_load("--load", self._random.choice(["threads", "splits"]), "--compute-us", 700,
                       "--vector-bytes", 1 << 20, "--keep", 2048, "--shrink")
        self._trap("split", 5000)

    def during_create(self):
        self._set_load("--load", "creates", "--compute-us", 700, "--keep", 2048, "--shrink")
        self._trap("split", 5000)

    def during_shrink(self):
        self._set_load(*self._random.choice(LOADS), "--shrink")
        first, second = self._random.sample(self._nodes, 2)
        self._add(Kill(self._one_rank([first])))
        self._trap("shrink", 3000, self._rank_or_node(second))

    def during_the_last_call(self):
        self._set_load("--load", "small", "--late-us", 3000, "--cycles", 2)
        self._trap("last", 4000)

    def during_shutdown(self):
        self._set_load("--late-us", 3000, "--cycles", 2)
        self._trap("free", 4000)

    # ---- Survivors that do not shrink, and run on ----

    def quitter(self):
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        self._quit_among(self._random.sample(survivors, 1), survivors)

    def quitter_leads_its_node(self):
        """The lowest rank of a node, which in the lab may also be its only one."""
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        here = self._ranks_on(self._random.choice(
            [[node] for node in self._nodes if set(self._ranks_on([node])) & set(survivors)]))
        self._quit_among([min(set(here) & set(survivors))], survivors)

    def quitters(self):
        """Any of them, or a whole node. Another may quit the next communicator."""
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        some = self._random.sample(survivors, max(2, len(survivors) // 3))
        node = self._ranks_on(self._some_nodes(1))
        self._quit_among(self._random.choice([some, node if len(self._nodes) > 1 else some]),
                         survivors)
        if self._random.random() < 0.5:
            self._quit(self._random.sample(survivors, 1), "w_s")

    def quitter_and_a_loss_in_the_shrink(self):
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers()
        quitter, victim = self._random.sample(survivors, 2)
        self._quit_among([quitter], survivors)
        self._trap("shrink", 300_000, [victim])

    def quitters_of_several_communicators(self):
        """Each goes on in those that the others quit, so they might wait for each other."""
        self._room_for_quitters()
        _, survivors = self._loss_among_stayers(loads=[LOADS[11]])
        for comm in "w", "w_1d", "w_2p0", "w_2p1":
            self._quit(self._random.sample(survivors, 1), comm)
        self.plan.stop_after_s = 6.0

    def quitter_in_a_large_job(self):
        self._set_sizes([self._random.randint(1, 2) if self.plan.in_lab else 2
                         for _ in range(self._random.randint(COMMITTEE_LIMIT + 1, 40))])
        _, survivors = self._loss_among_stayers(
            loads=[["--vector-bytes", 256 << 10, "--compute-us", 20_000]])
        self._quit_among(self._random.sample(survivors, self._random.randint(1, 4)), survivors)

    def quitter_and_late_survivors(self):
        """One node, which no quorum needs, shrinks long after the rest."""
        self._set_sizes([2] * self._random.choice([7, 9]))
        late = self._some_nodes(1)
        _, survivors = self._loss_among_stayers(spare=late)
        self._quit(self._random.sample(sorted(set(survivors) - set(self._ranks_on(late))), 1))
        self._dawdle(self._ranks_on(late), 3.0)

    def quitter_and_a_late_quorum(self):
        """One node shrinks at once, and all others long after it."""
        self._set_sizes([2] * self._random.choice([5, 7]))
        early = self._some_nodes(1)
        _, survivors = self._loss_among_stayers(spare=early)
        quitter, *late = self._random.sample(sorted(set(survivors) - set(self._ranks_on(early))),
                                             len(survivors) - 2)
        self._quit([quitter])
        self._dawdle(late, 4.0)

    def late_quorum_and_more_losses(self):
        """One node shrinks at once, and again after each loss, before the others have begun."""
        self._set_sizes([2] * self._random.choice([7, 9]))
        early = self._some_nodes(1)
        loss, survivors = self._loss_among_stayers(spare=early)
        late = sorted(set(survivors) - set(self._ranks_on(early)))
        self._dawdle(late, 7.0)
        for turn, rank in enumerate(self._random.sample(late, self._random.randint(1, 2))):
            node = [rank // 2]
            choices = [Kill([rank]), Pause([rank], 3.0), Kill(self._ranks_on(node))]
            if self.plan.in_lab:
                choices.append(Cut(node, self._rest(node), 3.0))
            self._add(self._random.choice(choices),
                      loss.after_s + 2 * turn + self._random.uniform(1.2, 1.8))
        self.plan.stop_after_s = 10.0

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

    def quitter_without_a_verdict(self):
        """A node answers the roll call, which a brief pause holds open, and is then cut off.

        The others shrink when the cut has long healed, so that only its own word can free them.
        """
        self._set_sizes([self._random.randint(1, 2) for _ in range(self._random.choice([5, 7, 9]))])
        unlucky, slow = self._random.sample(self._nodes, 2)
        loss, survivors = self._loss_among_stayers(spare=[unlucky, slow])
        self.plan.actions = [Kill(loss.ranks, loss.after_s + 0.02)]
        self._add(Pause(self._one_rank([slow]), 0.33), loss.after_s)
        self._add(Cut(self._rest([unlucky]), [unlucky], 1.9, self._random.random() < 0.5),
                  loss.after_s + self._random.uniform(0.08, 0.2))
        self._dawdle(survivors, 4.2)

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


SCENARIOS = [name for name in vars(Planner) if not name.startswith("_")]
ON_SLOW_LINKS = [name for name in SCENARIOS if name.startswith(("slow_", "jammed_"))]
ON_COLD_PATHS = [name for name in SCENARIOS if name.startswith("cold_")]
# A trial's seed follows from its place in the round, so recorded seeds would move if these joined it.
ON_REQUEST = ["paused_quorum", "during_create", "bypassed_link", "bypassed_wide_link",
              "over_libfabric", "paused_quorum_awaiting_a_rank", "long_pause_of_all",
              *(name for name in SCENARIOS
                if name.startswith(("quitter", "false_accusers", "frozen_quorum", "late_quorum"))),
              *ON_SLOW_LINKS, *ON_COLD_PATHS]
NEED_A_LAB = set(SCENARIOS[SCENARIOS.index("node_cut_off"):])
WITH_ONE_NODE = {"one_rank", "rank_zero", "half_the_ranks", "brief_pauses", "very_late_rank",
                 "resumed_after_the_rest_left", "during_start_up", "during_split", "during_create",
                 "during_shutdown", "longer_timeout", "missed_deadline", "aborted"}


def make_plan(name, seed, in_lab):
    planner = Planner(name, seed, in_lab)
    getattr(planner, name)()
    return planner.plan

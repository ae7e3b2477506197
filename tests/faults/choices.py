"""What scenarios are made of: victims, instants, loads and faults, each drawn from the seed."""

import math
from dataclasses import replace

from actions import Cut, Kill, Pause, Trap
from situation import Limits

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


class Choices:
    """Draws from the Planner's `_random` among its `_nodes`, and adds to its `plan`."""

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

    def _loss_among_stayers(self, spare=(), loads=LOADS[:5] + LOADS[6:11], stay_with=None):
        """Ranks that do not go on outlive every deadline. Returns the loss and the survivors."""
        load = self._random.choice(loads)
        # Drawn in any case, so that a seed's other choices do not depend on `stay_with`.
        drawn = self._random.choice(["nothing", "own", "own", "failed", "failed"])
        self._set_load(*load, "--shrink", "--stay-us", STAY_US, "--stay-with", stay_with or drawn)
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

"""Scenarios for the paths that a job takes only on a fast link, with a core for each rank: short
vectors in quick succession (`quick_`), and I/O threads and direct folds (`lent_`).

The jobs have at most 12 ranks, so run them on 12 cores or more. The summary says how many jobs were
seen on those paths.
"""

from actions import Cut, Filter, Kill, Observe, Pause, Stop
from choices import Choices
from mixed_scenarios import DATA
from network_scenarios import FORGET, RESET


class FastScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def _observed(self):
        """Returns a time by which the library has chosen its paths."""
        self._add(Observe(0.3), 0.7)
        return 1.1 + self._instant()

    def _short_vectors(self):
        choose = self._random.choice
        count = choose([2, 3, 4, 4, 5, 6, 8])
        self._set_sizes([self._random.randint(1, 12 // count if count > 3 else 3) for _ in range(count)])
        self._set_load("--load", choose(["step"] * 4 + ["small", "small", "sizes", "others"]), "--shrink",
                       "--keep", 2048, "--order", choose(["blocking", "blocking", "overlapped"]),
                       "--completion", choose(["agreed", "agreed", "local"]),
                       "--buffers", choose(["shared", "private", "in-place"]), "--halo-bytes", 64,
                       "--vector-bytes", choose([800, 8200, 40_008, 100_000, 250_000]),
                       "--compute-us", choose([0, 300, 3000]), "--late-us", choose([0, 0, 400, 15_000]),
                       *choose(DATA))
        return self._observed()

    def _long_vectors(self):
        choose = self._random.choice
        count = choose([2, 2, 3, 4])
        self._set_sizes([self._random.randint(2, min(4, 12 // count)) for _ in range(count)])
        self._set_load("--load", choose(["step"] * 5 + ["threads"]), "--shrink", "--keep", 2048,
                       "--order", choose(["blocking", "overlapped"]),
                       "--completion", choose(["agreed", "local"]),
                       "--buffers", choose(["shared", "private", "private", "in-place"]),
                       "--vector-bytes", choose([600_008, 1 << 20, 4 << 20, 12_000_008]),
                       "--late-us", choose([0, 0, 400]), *choose(DATA))
        return self._observed()

    def _bad_packets(self, after_s):
        """No pause, since its end would also end a longer one of the same rank."""
        while not isinstance(fault := self._passing_fault(), Filter):
            continue
        self._add(fault, after_s)

    def quick_passing_faults(self):
        after_s = self._short_vectors()
        self._passing_faults(after_s + 0.1, 3)

    def quick_loss(self):
        after_s = self._short_vectors()
        self._add(self._any_fault(self._random.choice(self._nodes)), after_s)

    def quick_tcp_cut(self):
        after_s, nodes = self._short_vectors(), self._some_nodes(1)
        self._add(Cut(nodes, self._rest(nodes), 4.0, only_tcp=True), after_s)

    def quick_tcp_cut_and_a_hiccup(self):
        """The node stands still for a moment, as on a busy machine, while its peers time the cut."""
        self.quick_tcp_cut()
        cut = self.plan.actions[-1]
        self._add(Stop(self._ranks_on(cut.nodes), 0.2), cut.after_s + 1.0)

    def quick_silent_connections(self):
        after_s = self._short_vectors()
        self._add(Filter(self._some_nodes(1), FORGET, 3.0), after_s)

    def quick_one_link(self):
        after_s = self._short_vectors()
        self._stall(0.1, 4, after_s)

    def quick_some_give_up(self):
        """The paused find messages waiting, for calls that the rest gave up."""
        after_s = self._short_vectors()
        paused = self._some_nodes(self._random.randint(len(self._nodes) // 2, len(self._nodes) - 1))
        self._add(Pause(self._ranks_on(paused), self._random.uniform(1.3, 2.6)), after_s)

    def lent_passing_faults(self):
        self._passing_faults(self._long_vectors(), 4)

    def lent_rare_damage(self):
        """Rare enough that frames keep getting through, on connections that keep being replaced."""
        after_s = self._long_vectors()
        offset = self._random.choice([32, 60, 100, 1000, 1400])
        harm = self._random.choice([RESET, f"ip length > {20 + offset} @th,{8 * offset},8 set 0x5a"])
        self._add(Filter(self._nodes, f"ip protocol tcp numgen random mod 300 == 0 {harm}", 2.5), after_s)

    def lent_brief_pauses(self):
        """Of a rank that has lent its core, or is in a direct fold."""
        after_s = self._long_vectors()
        for turn in range(4):
            self._add(Pause(self._one_rank(), self._log_uniform(0.005, 0.15)), after_s + 0.7 * turn)

    def lent_loss(self):
        after_s = self._long_vectors()
        if self._random.random() < 0.3:
            self._bad_packets(after_s - 0.1)
        self._add(self._any_fault(self._random.choice(self._nodes)), after_s)

    def lent_kills_in_a_row(self):
        """I/O threads outlive their lenders, and the engine moves to another process."""
        after_s = self._long_vectors()
        ranks = self._ranks_on(self._nodes)
        for turn, rank in enumerate(self._random.sample(ranks, len(ranks) // 2)):
            self._add(Kill([rank]), after_s + 0.6 * turn + self._instant() / 10)

    def lent_stalled_path(self):
        self._stall(0.1, 4, self._long_vectors())

    def training_any_fault(self):
        """Averages, 16-bit floats and allgatherv, waited for in slices."""
        choose = self._random.choice
        self._set_load("--load", "training", "--shrink", "--keep", 2048,
                       "--order", choose(["blocking", "overlapped", "overlapped"]),
                       "--completion", choose(["agreed", "local"]),
                       "--wait-us", choose([0, 1, 100, 50_000]), "--late-us", choose([0, 400, 20_000]),
                       *choose([data for data in DATA if "--hard-sums" not in data]))
        if self._random.random() < 0.25:
            self.plan.link_mbit_s, self.plan.cross_traffic = 600, False
        after_s = self._observed()
        self._bad_packets(after_s)
        self._add(self._any_fault(self._random.choice(self._nodes)), after_s + choose([0.1, 1]))

    def _further_calls(self) -> None:
        """Bounded halos, all-to-alls, gathers, scatters and sums of terms. Several ranks share a node, so crates go."""
        choose = self._random.choice
        self._set_sizes([choose([2, 3]) if self.plan.in_lab else 2 for _ in range(choose([3, 4]))])
        self._set_load("--load", "further", "--shrink", "--keep", 2048, "--order", choose(["blocking", "overlapped"]),
                       "--completion", choose(["agreed", "local"]), "--late-us", choose([0, 400]))

    def further_calls_and_a_kill(self) -> None:
        self._further_calls()
        self._add(Kill(self._one_rank()))

    def further_calls_and_a_pause(self) -> None:
        """First a brief one, in which a crate's reader holds up its node."""
        self._further_calls()
        brief = self._add(Pause(self._one_rank(), 0.1))
        self._add(Pause(self._one_rank(), 3.0), brief.after_s + 0.7)

    def further_calls_and_a_cut(self) -> None:
        self._further_calls()
        nodes = self._some_nodes(1)
        self._add(Cut(nodes, self._rest(nodes), 3.0))

    def further_calls_and_bad_packets(self) -> None:
        self._further_calls()
        self._bad_packets(self._instant())

    def _open_calls(self) -> None:
        """32 calls with short blocks are open, and a rank is late for long enough that parcels are asked for again."""
        choose = self._random.choice
        self._set_sizes([3] * 4)
        self._set_load("--load", "blocks", "--shrink", "--keep", 2048, "--order", "overlapped",
                       "--completion", choose(["agreed", "local"]), "--late-us", 100_000)

    def further_open_calls_and_a_paused_node(self) -> None:
        """It resumes to a verdict that lets calls succeed, and to crates for those and for a window later."""
        self._open_calls()
        self._add(Pause(self._ranks_on(self._some_nodes(1)), 2.5), 0.5 + self._instant())

    def further_open_calls_and_bad_packets(self) -> None:
        self._open_calls()
        self._bad_packets(self._instant())
        self._add(Kill(self._one_rank()), 1 + self._instant())

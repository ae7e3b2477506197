"""Scenarios in which ranks use each result as soon as it is ready, and confirm it only later."""

from actions import Cut, Pause
from choices import LOADS, Choices

_LOCAL = ["--completion", "local", "--shrink"]
# Where small values alone are in flight, nothing is ready before it has succeeded.
_LOADS = LOADS[:6] + LOADS[9:12]


class LocalScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def local_loss(self):
        self._set_load(*self._random.choice(_LOADS), *_LOCAL)
        self._add(self._any_fault(self._random.choice(self._nodes)))

    def local_loss_when_just_ready(self):
        """Its node may hold the only copy of some pieces, and has not reported yet."""
        self._set_load(*self._random.choice(_LOADS), *_LOCAL)
        self._trap("ready", 300)

    def local_straggler_lost_when_just_ready(self):
        """It has been last for long enough that the library may have made its node the root."""
        straggler = self._one_rank()
        self._set_load("--buffers", self._random.choice(["shared", "private", "in-place"]),
                       "--vector-bytes", 1 << 20, "--compute-us", 700, "--late-us", 15_000,
                       "--late-rank", *straggler, "--trap-cycle", 20, *_LOCAL)
        self._trap("ready", 300, straggler)
        self.plan.stop_after_s = 6.0

    def local_straggler_lost_with_the_only_result(self):
        """The same on slow links, where its node is lost long before the result has spread."""
        self.plan.link_mbit_s, self.plan.cross_traffic = 200 if self.plan.in_lab else None, False
        ranks = self._ranks_on(self._some_nodes(1))
        self._set_load("--buffers", self._random.choice(["shared", "private", "in-place"]),
                       "--vector-bytes", 512 << 10, "--compute-us", 700, "--late-us", 100_000,
                       "--late-rank", self._random.choice(ranks), "--trap-cycle", 7, *_LOCAL)
        self._trap("ready", 300, ranks)
        self.plan.stop_after_s = 6.0

    def local_straggler_cut_off_with_the_only_result(self):
        """For a third of each step it is computing on a result that has yet to spread."""
        self.plan.link_mbit_s, self.plan.cross_traffic = 100 if self.plan.in_lab else None, False
        nodes = self._some_nodes(1)
        self._set_load("--buffers", self._random.choice(["shared", "private", "in-place"]),
                       "--vector-bytes", 512 << 10, "--compute-us", 700, "--late-us", 120_000,
                       "--late-rank", self._random.choice(self._ranks_on(nodes)), *_LOCAL)
        cut = Cut(nodes, self._rest(nodes), 3.0, self._random.random() < 0.3)
        self._add(cut if self.plan.in_lab else Pause(self._ranks_on(nodes), 3.0), 4 + self._instant())

    def local_inputs_overwritten_after_an_error(self):
        """One side gives up with library buffers still to be summed or sent. Then they get through."""
        self._set_load("--buffers", "shared", "--late-us", 20_000, *_LOCAL)
        nodes, seconds = self._some_nodes(1), self._random.uniform(1.7, 2.6)
        start_s = self._add(Pause(self._ranks_on(self._rest(nodes)), seconds)).after_s
        if self.plan.in_lab:
            self._add(Cut(nodes, self._rest(nodes), seconds), start_s)

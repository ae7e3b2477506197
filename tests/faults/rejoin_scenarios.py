"""Jobs that return to full size. Each must end with all its ranks, unless it says otherwise."""

from dataclasses import replace

from actions import Cut, Kill, KillLaunchers, Pause, Replace, ReplaceBothSides, Trap
from choices import LOADS, Choices

# Longer than any fault that is undone.
PATIENT_S = 40
IMPATIENT_S = 3


class RejoinScenarios(Choices):
    def _rejoining(self, wait_s=PATIENT_S, restarts=8):
        plan = self.plan
        count = self._random.choice([3, 4, 5, 7])
        self._set_sizes([self._random.randint(1, 3) for _ in range(count)])
        # Threads would go on with communicators of their own, and the largest load is only slow.
        self._set_load(*self._random.choice([load for load in LOADS
                                             if "threads" not in load and "in-place" not in load]),
                       "--rejoin", wait_s, "--shrink")
        plan.restarts, plan.ends_with = restarts, sum(plan.sizes)
        plan.limits = replace(plan.limits, startup_timeout_s=max(wait_s, 6), rejoins=True,
                              replaceable=restarts > 0)

    def _minor_node(self, nodes=None):
        """One with less than half of the ranks."""
        return self._random.choice([node for node in nodes or self._nodes
                                    if 2 * self.plan.sizes[node] < sum(self.plan.sizes)])

    def _even_sizes(self, count):
        self._set_sizes([2] * count)
        self.plan.ends_with = 2 * count

    def rejoin_after_kills(self):
        self._rejoining()
        after_s = 0
        for _ in range(3):
            after_s += self._random.choice([self._instant(), 1.5])
            self._add(Kill(self._rank_or_node()), after_s)

    def rejoin_after_a_paused_majority(self):
        self._rejoining(restarts=self._random.choice([0, 8]))
        self._add(Pause(self._ranks_on(self._some_nodes(len(self._nodes) // 2 + 1)), 3.0))

    def rejoin_after_an_outage(self):
        self._rejoining(restarts=self._random.choice([0, 8]))
        self._add(Cut(self._nodes, self._nodes, self._random.uniform(2.5, 3.5)))

    def rejoin_after_any_faults(self):
        self._rejoining()
        for _ in range(2):
            fault = self._add(self._any_fault(self._some_nodes(1)[0]), self._random.uniform(0, 2))
            if not isinstance(fault, Kill):
                fault.seconds = min(fault.seconds, 3)

    def rejoin_with_a_replacement(self):
        self._rejoining()
        self._add(Replace(self._minor_node(), self._random.uniform(0, 1.5)))

    def rejoin_with_a_new_first_machine(self):
        self._rejoining()
        self._even_sizes(self._random.choice([3, 4, 5]))
        self._add(Replace(0, self._random.uniform(0, 1.5)))

    def rejoin_struck_again(self):
        """A second fault at the rendezvous, or in the start-up that follows it."""
        self._rejoining()
        first, second = self._random.sample(self._ranks_on(self._nodes), 2)
        self._add(Kill([first]))
        self.plan.trap = Trap("rejoin", [second], self._random.randint(1, 80_000),
                              self._random.choice([None, None, 1.0, 3.0]))
        self.plan.settle_s = 4

    def rejoin_and_the_replaced_machine_returns(self):
        """It asks for its place while the job is rejoining once more."""
        self._rejoining(wait_s=6)
        node = self._minor_node(self._nodes[1:])
        self.plan.spares = 1
        self._add(Replace(node, 1.0, alive_after_s=3.5), 0.1)
        self._add(Kill(self._one_rank(self._rest([node]))), 3.7)

    def rejoin_in_vain(self):
        self._rejoining(wait_s=IMPATIENT_S)
        self._even_sizes(self._random.choice([3, 4, 5]))
        node = self._some_nodes(1)[0]
        self._add(KillLaunchers([node]))
        self.plan.ends_with -= self.plan.sizes[node]

    def rejoin_on_both_sides(self):
        """Each side of a split replaces the other's machines, the first one's address and all."""
        self._rejoining(wait_s=IMPATIENT_S + 1)
        self._even_sizes(self._random.choice([3, 4, 5]))
        self.plan.spares = len(self._nodes)
        self._add(ReplaceBothSides(self._some_nodes(len(self._nodes) // 2)))

    def rejoin_beside_a_shrink(self):
        """The side with most machines has a verdict, but the other has most ranks, and spares."""
        self._rejoining(wait_s=IMPATIENT_S + 1)
        self._set_sizes([4, 1, 1])
        self.plan.ends_with, self.plan.spares = 6, 3
        self._add(ReplaceBothSides([0], only_for_these=True))

    def rejoin_without_restarts(self):
        """With nobody to restart, it needs no --max-restarts."""
        self._rejoining(restarts=0)
        self._add(Pause(self._rank_or_node(), 2.5))

    def rejoin_in_a_large_job(self):
        """Its launchers' tree has a second level, in which a parent is replaced."""
        self._rejoining()
        self._set_sizes([1] * self._random.randint(19, 36))
        self._set_load("--load", "small", "--compute-us", 20_000, "--rejoin", PATIENT_S)
        self.plan.ends_with = len(self._nodes)
        self._add(Kill(self._one_rank()))
        self._add(Replace(1, 0.5), self._random.uniform(0.6, 2.5))

    def rejoin_refuses_a_stranger(self):
        """A job without --max-restarts shrinks by other rules, so it must take no replacement."""
        self._rejoining(wait_s=IMPATIENT_S, restarts=0)
        self._even_sizes(self._random.choice([3, 4, 5]))
        node = self._random.choice([0, 0, 1])
        self._add(Replace(node, 0.2, restarts=1))
        self.plan.ends_with -= self.plan.sizes[node]

    def rejoin_under_many_kills(self):
        """They come so fast that some strike every stage of a rejoin."""
        self._rejoining(restarts=100)
        after_s = 0
        for _ in range(25):
            after_s += self._log_uniform(0.02, 0.9)
            self._add(Kill(self._one_rank()), after_s)
        self.plan.settle_s = 1

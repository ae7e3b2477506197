"""Jobs whose nodes are numbered switch by switch, so that lc_comm_node is not the launcher's --node."""

from actions import Cut, Replace
from choices import LOADS, Choices


class SwitchScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def _deal_to_switches(self) -> list[int]:
        """Returns the nodes in the order of their numbers."""
        count = self._random.choice([2, 3])
        self.plan.settings["LATECOMER_SWITCH"] = ",".join(f"{node}=leaf{node % count}" for node in self._nodes)
        return sorted(self._nodes, key=lambda node: node % count)

    def _switched_job(self) -> list[int]:
        self._set_sizes([self._random.randint(1, 2) for _ in range(self._random.choice([5, 6, 7, 9]))])
        self._set_load(*self._random.choice(LOADS[:5] + LOADS[6:]), "--shrink")
        return self._deal_to_switches()

    def _moved_node(self, order: list[int]) -> int:
        return self._random.choice([node for number, node in enumerate(order) if number != node])

    def switched_node_cut_off(self) -> None:
        nodes = [self._moved_node(self._switched_job())]
        self._add(Cut(nodes, self._rest(nodes), 4.0))

    def switched_loss_of_neighbours(self) -> None:
        order = self._switched_job()
        first = self._random.randrange(len(order) - 1)
        self._add(self._lasting_loss(order[first:first + 2]))

    def switched_witnesses_cut_off(self) -> None:
        """The rest are owed no verdict, even if they are the majority."""
        order = self._switched_job()
        witnesses = [order[third * len(order) // 3] for third in range(3)]
        self._add(Cut(witnesses, self._rest(witnesses), 5.0))

    def switched_replacement(self) -> None:
        self._rejoining()
        self._even_sizes(self._random.choice([4, 5]))
        self._add(Replace(self._moved_node(self._deal_to_switches()), self._random.uniform(0, 1.5)))

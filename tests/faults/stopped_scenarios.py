"""Jobs that wait for stopped ranks, as under the MPI shim."""

from actions import Cut, Kill, Pause, Stop
from choices import LOADS, Choices


class StoppedScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def _waiting_job(self):
        self._set_sizes([self._random.randint(2, 3) for _ in range(self._random.choice([2, 3, 4, 5, 9]))])
        self._set_load(*self._random.choice(LOADS[:5] + LOADS[6:11]), "--shrink")
        self.plan.settings["LATECOMER_WAIT_FOR_STOPPED"] = "1"

    def _all_but_some_of(self, nodes):
        """At least one rank of each goes on running."""
        return [rank for node in nodes for rank in self._random.sample(
            self._ranks_on([node]), self._random.randrange(1, self.plan.sizes[node]))]

    def _stop(self, ranks, loss=None):
        return self._add(Stop(ranks, round(self._random.uniform(0.3, 3.5), 4), loss))

    def stopped_and_resumed(self):
        self._waiting_job()
        stop = self._stop(self._all_but_some_of(self._some_nodes(self._random.randint(1, len(self._nodes)))))
        stop.seconds += 2

    def stopped_and_its_node_is_lost(self):
        """It is killed, or those who vouch for it are killed, stopped or cut off."""
        self._waiting_job()
        node = self._some_nodes(1)
        stopped = self._all_but_some_of(node)
        running = [rank for rank in self._ranks_on(node) if rank not in stopped]
        sides = self._random.sample([node, self._rest(node)], 2)
        self._stop(stopped, self._random.choice([
            Kill(stopped[:1]), Kill(running), Pause(running, 3.0), Cut(*sides, 3.0),
            Cut(*sides, 3.0, one_way=True)]))

    def stopped_and_another_node_is_lost(self):
        self._waiting_job()
        here, there = self._random.sample(self._nodes, 2)
        self._stop(self._all_but_some_of([here]), self._lasting_loss([there]))

    def stopped_everywhere_and_a_node_is_lost(self):
        """Its watchers may all be among them."""
        self._waiting_job()
        lost = self._some_nodes(1)
        self._stop(self._all_but_some_of(self._rest(lost)), self._lasting_loss(lost))

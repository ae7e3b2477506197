"""Faults aimed at stripes, relayed pieces, claims and merged halo blocks. Each waits for the library's
own count to show that its path is in use, and the summary says in how many jobs it did."""

from dataclasses import replace

from actions import Cut, Kill, Pause, WhenInUse
from choices import Choices
from mixed_scenarios import DATA

ENGINES = 3


class PathScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def _steps(self, *arguments):
        choose = self._random.choice
        self._set_load("--load", "step", "--shrink", "--keep", 2048, "--compute-us", 2000,
                       "--completion", choose(["agreed", "local"]),
                       "--buffers", choose(["shared", "private", "in-place", "shared-in-place"]),
                       *choose(DATA), *arguments)

    def _strike(self, mechanism, node, *faults):
        self._add(WhenInUse(mechanism, self._ranks_on([node])[0], faults))

    def _loss_of(self, ranks, node):
        return self._random.choice([
            Kill(ranks), Kill(ranks), Pause(ranks, 3.0), Pause(ranks, self._log_uniform(0.5, 2.5)),
            Cut([node], self._rest([node]), self._log_uniform(1, 4), self._random.random() < 0.3)])

    def _brief_pauses_of(self, ranks):
        return [Pause([self._random.choice(ranks)], 0.15, turn + self._instant() / 5)
                for turn in range(3)]

    def _rejoins(self):
        plan = self.plan
        plan.arguments += ["--rejoin", 40]
        plan.restarts, plan.ends_with = 8, sum(plan.sizes)
        plan.limits = replace(plan.limits, startup_timeout_s=40, rejoins=True, replaceable=True)

    def _striped_job(self, sizes=None):
        """Returns a node, and those of its ranks that run the engine of a stripe."""
        choose = self._random.choice
        self._set_sizes(sizes or [choose([2, 3, 3, 4]) for _ in range(choose([3, 3, 4, 5]))])
        self._steps("--order", choose(["overlapped", "blocking"]),
                    "--vector-bytes", choose([1 << 20, 1_200_008, 4_800_008]),
                    *choose([[], ["--late-us", 400], ["--late-us", 20_000],
                             ["--late-us", 30_000, "--late-rank", *self._one_rank()]]))
        self.plan.settings["LATECOMER_TRANSPORT"] = "libfabric:net"
        if not sizes:
            self.plan.settings |= {"LATECOMER_ENGINES": str(ENGINES),
                                   "LATECOMER_PIECE_BYTES": str(choose([16, 32]) << 10),
                                   "LATECOMER_ROW_NODES": str(choose([2, 3, 4]))}
        node = choose(self._nodes)
        return node, self._ranks_on([node])[1:ENGINES]

    def striped_loss(self):
        node, hosts = self._striped_job()
        self._strike("stripes", node, self._loss_of([self._random.choice(hosts)], node))

    def striped_loss_of_the_main_engine(self):
        node, _ = self._striped_job()
        self._strike("stripes", node, self._loss_of(self._ranks_on([node])[:1], node))

    def striped_brief_pauses(self):
        node, hosts = self._striped_job()
        self._strike("stripes", node, *self._brief_pauses_of(hosts))

    def striped_rejoin(self):
        node, hosts = self._striped_job()
        self._rejoins()
        self._strike("stripes", node, self._loss_of([self._random.choice(hosts)], node))

    def striped_until_a_shrink(self):
        """The library chooses stripes itself, and must give them up once a node has too few ranks."""
        node, hosts = self._striped_job([self._random.choice([7, 8]) for _ in range(2)])
        self.plan.settings["LATECOMER_RAILS"] = "2"  # With one, it chooses slots.
        ranks = [self._random.choice(hosts)]
        self._strike("stripes", node, self._random.choice([Kill(ranks), Pause(ranks, 3.0)]))

    def _relayed_job(self):
        """Returns a node that relays the pieces of a late one."""
        choose = self._random.choice
        row = choose([3, 4])
        self._set_sizes([choose([1, 1, 2]) for _ in range(2 * row)])
        late, relay = self._random.sample(choose([self._nodes[:row], self._nodes[row:]]), 2)
        self._steps("--order", choose(["overlapped", "blocking"]), "--vector-bytes", 512 << 10,
                    "--late-us", 30_000, "--late-rank", *self._one_rank([late]))
        # A node that became the root of every piece would leave nothing to relay.
        self.plan.settings |= {"LATECOMER_PIECE_BYTES": str(16 << 10), "LATECOMER_ROW_NODES": str(row),
                               "LATECOMER_DISABLE": "straggler-as-root"}
        return relay

    def relayed_loss(self):
        node = self._relayed_job()
        self._strike("joining-at-root", node, self._loss_of(self._rank_or_node(node), node))

    def relayed_brief_pauses(self):
        node = self._relayed_job()
        self._strike("joining-at-root", node, *self._brief_pauses_of(self._ranks_on([node])))

    def relayed_rejoin(self):
        node = self._relayed_job()
        self._rejoins()
        self._strike("joining-at-root", node, self._loss_of(self._rank_or_node(node), node))

    def _claimed_job(self):
        """Another rank is late in each step. The vector is too short for a link to seem slow."""
        choose = self._random.choice
        self._set_sizes([choose([2, 2, 3]) for _ in range(choose([3, 4]))])
        self._steps("--order", "overlapped", "--vector-bytes", 128 << 10, "--late-us", 30_000)
        self.plan.settings["LATECOMER_PIECE_BYTES"] = str(8 << 10)
        return choose(self._nodes)

    def claimed_loss(self):
        node = self._claimed_job()
        self._strike("straggler-claims", node, self._loss_of(self._rank_or_node(node), node))

    def claimed_brief_pauses(self):
        node = self._claimed_job()
        self._strike("straggler-claims", node, *self._brief_pauses_of(self._ranks_on([node])))

    def _bundled_job(self):
        """Calls block, so with agreed completion only halo blocks can share a message."""
        choose = self._random.choice
        self._set_sizes([choose([3, 4]) for _ in range(choose([3, 4]))])
        self._steps("--order", "blocking", "--vector-bytes", 64,
                    "--halo-bytes", choose([8, 1000, 16 << 10, 36 << 10]),
                    "--late-us", choose([0, 400, 5000]))
        return choose(self._nodes)

    def bundled_loss(self):
        node = self._bundled_job()
        self._strike("merged-messages", node, self._loss_of(self._rank_or_node(node), node))

    def bundled_brief_pauses(self):
        node = self._bundled_job()
        self._strike("merged-messages", node, *self._brief_pauses_of(self._ranks_on([node])))

    def bundled_rejoin(self):
        node = self._bundled_job()
        self._rejoins()
        self._strike("merged-messages", node, self._loss_of(self._rank_or_node(node), node))

"""Nodes with several cards. What strikes one rail alone is not logged, so it excuses no error."""

import math
import time
from dataclasses import dataclass

from actions import Cut, Kill
from choices import LOADS, Choices

# Rules of the switch, for the port of the struck card.
DROPS = {"dead": ["iifname {}", "oifname {}"], "deaf": ["oifname {}"], "mute": ["iifname {}"],
         "without_tcp": ["ip protocol tcp oifname {}"], "without_udp": ["ip protocol udp oifname {}"],
         "small_mtu": ["meta length > 1280 oifname {}"], "lossy": ["numgen random mod 10 < 3 oifname {}"]}
KINDS = [*DROPS, "unplugged", "switched_off", "slow"]


@dataclass
class StrikeRail:
    nodes: list
    rail: int
    kind: str
    seconds: float
    after_s: float = 0.0

    def play(self, job):
        remedies = [self._strike(job.lab.switch, job.lab.nodes[node]) for node in self.nodes]
        if math.isfinite(self.seconds):
            time.sleep(self.seconds)
            for remedy in remedies:
                remedy()

    def _strike(self, switch, node):
        port = node.port_on(self.rail)
        if self.kind == "slow":
            switch.run(*f"tc qdisc add dev {port} root tbf rate 2mbit burst 32k latency 3s".split())
            return lambda: switch.run("tc", "qdisc", "del", "dev", port, "root")
        if self.kind in DROPS:
            rules = "".join(f"{rule.format(port)} drop\n" for rule in DROPS[self.kind])
            switch.run("nft", "-f", "-", script=(
                f"table bridge {port} {{\nchain forward {{\ntype filter hook forward priority 0;\n{rules}}}\n}}\n"))
            return lambda: switch.run("nft", "delete", "table", "bridge", port)
        place, device = (switch, port) if self.kind == "unplugged" else (node, f"eth{self.rail}")
        place.run("ip", "link", "set", device, "down")
        return lambda: place.run("ip", "link", "set", device, "up")


class RailScenarios(Choices):
    """Each public method is a scenario, and fills in the plan."""

    def _with_rails(self, *counts):
        """Returns one of them."""
        self.plan.rails = self._random.choice(counts)
        self.plan.settings["LATECOMER_RAILS"] = str(self.plan.rails)
        return self._random.randrange(self.plan.rails)

    def rail_fails_for_good(self):
        """On one node or, as if its switch had failed, on all."""
        rail = self._with_rails(2, 2, 3, 4)
        nodes = self._random.choice([self._some_nodes(1), self._nodes])
        self._add(StrikeRail(nodes, rail, self._random.choice(KINDS), math.inf))
        self.plan.settle_s = 2.5

    def rail_after_rail_fails(self):
        """The first has returned by then, and must take over."""
        rail, node = self._with_rails(2), self._some_nodes(1)
        self._set_load(*self._random.choice(LOADS[:5] + LOADS[9:12]))
        first = self._add(StrikeRail(node, rail, self._random.choice(KINDS), 2.5))
        self._add(StrikeRail(node, 1 - rail, self._random.choice(KINDS), math.inf),
                  first.after_s + first.seconds + self._log_uniform(0.1, 1.5))
        self.plan.settle_s = 2.5

    def rail_fails_under_libfabric(self):
        self._with_rails(2)
        self.plan.settings["LATECOMER_TRANSPORT"] = "libfabric:net"
        self._add(StrikeRail(self._some_nodes(1), 0, "dead", math.inf))
        self.plan.settle_s = 2.5

    def rail_and_all_others_are_cut(self):
        self._with_rails(2, 2, 3)
        nodes = self._some_nodes(1)
        self._add(Cut(nodes, self._rest(nodes), 4.0, only_tcp=self._random.random() < 0.4))

    def rail_fails_and_a_node_is_lost(self):
        rail = self._with_rails(2)
        strike = self._add(StrikeRail(self._some_nodes(1), rail, self._random.choice(KINDS), math.inf))
        self._add(self._any_fault(self._random.choice(self._nodes)), strike.after_s + self._log_uniform(0.01, 1.5))

    def rail_is_dead_in_a_rejoin(self):
        """Not the one that leads to the rendezvous."""
        self._rejoining()
        self._with_rails(2)
        strike = self._add(StrikeRail(self._some_nodes(1), 1, self._random.choice(["dead", "switched_off"]), math.inf))
        self._add(Kill(self._rank_or_node()), strike.after_s + 1)

    def rail_of_a_striping_engine_fails(self):
        rail = self._with_rails(2)
        self._set_sizes([3] * self._random.choice([2, 3]))
        self._set_load(*self._random.choice(LOADS[:5] + LOADS[11:]))
        self.plan.settings |= {"LATECOMER_TRANSPORT": "libfabric:net", "LATECOMER_ENGINES": "3"}
        self._add(StrikeRail(self._some_nodes(1), rail, self._random.choice(["dead", "unplugged"]), math.inf))
        self.plan.settle_s = 2.5

    def rail_and_another_fail_on_two_nodes(self):
        """Only a third node still reaches both."""
        self._with_rails(2)
        self._set_sizes([2] * self._random.choice([3, 4, 5]))
        self._set_load(*self._random.choice(LOADS[:5] + LOADS[6:9]))
        for rail, node in enumerate(self._random.sample(self._nodes, 2)):
            self._add(StrikeRail([node], rail, "dead", 1.0), 1.0)

    def rail_fails_among_resets_or_damage(self):
        self._random.choice([self.tcp_all_reset, self.tcp_damaged_bytes])()
        rail = self._with_rails(2)
        self._add(StrikeRail(self._some_nodes(1), rail, self._random.choice(KINDS), 1.5))

"""Faults over RDMA verbs, in the emulated machine of scripts/rdma-guest.

Soft-RoCE works only in a machine's first network namespace. So here all nodes share that one, each
with an interface, an address and an RDMA device of its own. Routing rules send a node's packets out
through its interface and over the lab's switch, even though their destination is local. Only the
launchers' connections, which name no source address, do not pass the switch.
"""

import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab  # noqa: E402
from actions import Cut, Kill, Pause, WhenInUse  # noqa: E402
from choices import Choices  # noqa: E402

# An emulated processor is ten or twenty times slower. The checker scales every limit with this.
TIMEOUT_S = 6
LASTING_S = TIMEOUT_S + 2
DEFAULT_TIMEOUT_S = 2
MTU = 4200


def _shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class _Node:
    port_on = netlab.Node.port_on

    def __init__(self, index):
        self.index, self.address = index, str(netlab.SUBNET[index + 1])
        self.port, self.interface = f"port{index}", f"node{index}"

    def command(self, *argv):
        return ["env", f"LATECOMER_INTERFACE={self.interface}", f"LATECOMER_NODE={self.index}", *map(str, argv)]

    def attach(self, switch):
        name, table = self.interface, self.index + 1
        _shell(f"""
            ip link add {name} mtu {MTU} up type veth peer name {self.port} mtu {MTU} netns {switch.path}
            ip address add {self.address}/{netlab.SUBNET.prefixlen} dev {name}
            echo 1 | tee /proc/sys/net/ipv4/conf/{name}/accept_local > /proc/sys/net/ipv4/conf/{name}/arp_ignore
            ip route add {netlab.SUBNET} dev {name} table {table}
            ip route add throw {self.address} table {table}
            ip rule add from {self.address} iif lo table {table} priority 1
            rdma link add rxe_{name} type rxe netdev {name}""")
        switch.run("ip", "link", "set", self.port, "master", netlab.BRIDGE, "up")

    def close(self):
        _shell(f"""
            rdma link delete rxe_{self.interface}
            ip rule delete from {self.address}
            ip route flush table {self.index + 1}
            ip link delete {self.interface}""")


class SoftRoceLab(netlab.Lab):
    """One at a time. The packets that carry the data here are those of RDMA."""

    DATA_PACKETS = "udp dport 4791"

    def __init__(self, node_count):
        if not os.environ.get("RDMA_GUEST"):
            raise OSError("this would change the machine's routing, so it runs only under scripts/rdma-guest")
        super().__init__(0)
        _shell("if ip rule delete priority 0 2> /dev/null; then ip rule add table local priority 2; fi")
        self.nodes = [_Node(index) for index in range(node_count)]
        for node in self.nodes:
            node.attach(self.switch)


class SoftRoceScenarios(Choices):
    def _over_verbs(self, *arguments):
        """Returns the node that is to be hit."""
        choose, plan = self._random.choice, self.plan
        self._set_sizes(self._random.sample([1, 1, 2], 3))
        self._set_load("--load", "step", "--vector-bytes", 256 << 10, "--compute-us", 5000, "--shrink",
                       "--order", choose(["overlapped", "blocking"]),
                       "--buffers", choose(["shared", "private"]), *arguments)
        plan.over_verbs = True
        plan.settings["LATECOMER_TRANSPORT"] = "libfabric:verbs"
        plan.limits = replace(plan.limits, timeout_s=TIMEOUT_S, startup_timeout_s=50)
        return choose(self._nodes)

    def _rejoining_over_verbs(self):
        node = self._over_verbs("--rejoin", 50)
        self.plan.restarts, self.plan.ends_with = 8, sum(self.plan.sizes)
        self.plan.limits = replace(self.plan.limits, rejoins=True, replaceable=True)
        return node

    def _once_connected(self):
        return 2 + self._instant()

    def verbs_kill(self):
        self._add(Kill(self._rank_or_node(self._over_verbs())), self._once_connected())

    def verbs_pause(self):
        """The others have shrunk the communicator by the time that the node goes on with its writes."""
        self._add(Pause(self._ranks_on([self._over_verbs()]), LASTING_S), self._once_connected())

    def verbs_cut(self):
        node = self._over_verbs()
        self._add(Cut([node], self._rest([node]), LASTING_S), self._once_connected())

    def _with_the_default_timeout(self):
        """Only for a machine whose clock counts instructions: rdma-guest -i."""
        node = self._over_verbs()
        self.plan.limits = replace(self.plan.limits, timeout_s=DEFAULT_TIMEOUT_S)
        return node

    def verbs_timed_kill(self):
        self._add(Kill(self._rank_or_node(self._with_the_default_timeout())), self._once_connected())

    def verbs_timed_cut(self):
        node = self._with_the_default_timeout()
        self._add(Cut([node], self._rest([node]), DEFAULT_TIMEOUT_S + 1), self._once_connected())

    def verbs_cut_of_rdma_alone(self):
        node = self._over_verbs()
        self._add(Cut([node], self._rest([node]), LASTING_S, only_rdma=True), self._once_connected())

    def verbs_passing_faults(self):
        node = self._over_verbs()
        self._add(Pause(self._rank_or_node(node), 0.3), self._once_connected())
        self._add(Cut([node], self._rest([node]), 0.1), self._once_connected() + 2)

    def verbs_striped_loss(self):
        """Of a rank that runs the engine of a stripe, or of its node's RDMA."""
        node = self._over_verbs()
        self._set_sizes([2, 2, 2])
        self.plan.arguments[self.plan.arguments.index("--vector-bytes") + 1] = 512 << 10
        self.plan.settings |= {"LATECOMER_ENGINES": "3", "LATECOMER_PIECE_BYTES": str(16 << 10),
                               "LATECOMER_ROW_NODES": "3"}
        main, host = self._ranks_on([node])
        loss = self._random.choice([Kill([host]), Pause([host], LASTING_S),
                                    Cut([node], self._rest([node]), LASTING_S, only_rdma=True)])
        self._add(WhenInUse("stripes", main, (loss,), patience_s=20), self._once_connected())

    def verbs_rejoin_after_a_kill(self):
        self._add(Kill(self._rank_or_node(self._rejoining_over_verbs())), self._once_connected())

    def verbs_rejoin_after_a_pause(self):
        self._add(Pause(self._ranks_on([self._rejoining_over_verbs()]), LASTING_S), self._once_connected())

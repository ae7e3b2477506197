"""Nodes in network namespaces, joined by wire.cpp. Like netlab's, they leave nothing behind.

Each fault lasts until `heal`, and returns the time at which it came into force.
"""

import contextlib
import fcntl
import os
import struct
import subprocess
import unittest
from time import monotonic

import netlab

_TUNSETIFF = 0x400454CA
_TUN_WITHOUT_HEADERS = 0x1001


def _open_device():
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", netlab.INTERFACE.encode(), _TUN_WITHOUT_HEADERS))
    return device


class WiredNetwork(contextlib.ExitStack):
    def __init__(self, node_count, mtu=1500):
        super().__init__()
        self.everyone = range(node_count)
        try:
            self.nodes = [self.enter_context(contextlib.closing(netlab.Node(index))) for index in self.everyone]
            devices = [self._connect(node, mtu) for node in self.nodes]
        except OSError as error:
            self.close()
            raise unittest.SkipTest(f"needs root, ip, nsenter and /dev/net/tun ({error})") from error
        self._wire = self.enter_context(subprocess.Popen(
            [os.environ["LC_TEST_WIRE"], *map(str, devices)], pass_fds=devices, text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.callback(self._wire.kill)

    def _connect(self, node, mtu):
        device = node.call(_open_device)
        self.callback(os.close, device)
        node.run("ip", "-batch", "-", script=(
            f"address add {node.address}/{netlab.SUBNET.prefixlen} dev {netlab.INTERFACE}\n"
            f"link set {netlab.INTERFACE} txqueuelen 20000 mtu {mtu} up\n"
            "link set lo up\n"))
        return device

    def works(self):
        return self._wire.poll() is None

    def others(self, nodes):
        return [node for node in self.everyone if node not in nodes]

    def drop(self, senders, receivers, chance=1, protocol=0, above_bytes=0):
        return self._add("drop", senders, receivers, protocol, above_bytes + 1, chance=chance)

    def cut_off(self, nodes, **which_packets):
        """Drops both ways."""
        self.drop(nodes, self.others(nodes), **which_packets)
        return self.drop(self.others(nodes), nodes, **which_packets)

    def damage(self, senders, receivers, chance=1, above_bytes=0):
        return self._add("damage", senders, receivers, size=above_bytes + 1, chance=chance)

    def delay(self, senders, receivers, seconds, protocol=0):
        """Delays add up."""
        return self._add("delay", senders, receivers, protocol, seconds=seconds)

    def narrow(self, senders, receivers, mbit_per_s, queue_s, protocol=0):
        """Puts one shared link on those paths, which drops what its queue has no room for."""
        return self._add("narrow", senders, receivers, protocol, mbit_per_s=mbit_per_s, seconds=queue_s)

    def cross_traffic(self, sender, receiver, mbit_per_s, packet_bytes=1500, burst_s=0):
        """Another program's packets. The first `burst_s` of them are sent at once."""
        return self._add("cross_traffic", [sender], [receiver], size=packet_bytes, mbit_per_s=mbit_per_s,
                         seconds=burst_s)

    def queue(self, senders, receivers, seconds, mbit_per_s=10):
        """A queue that appears at once, and stays about that long."""
        self.narrow(senders, receivers, mbit_per_s, seconds + 0.03)
        return self.cross_traffic(senders[0], receivers[0], mbit_per_s, burst_s=seconds)

    def filter(self, node, chain):
        """Adds a chain of nftables to a node itself, for good."""
        try:
            self.nodes[node].run("nft", "-f", "-", script=(
                f"table ip t{os.urandom(4).hex()} {{\n chain c {{\n {chain}\n }}\n}}\n"))
        except OSError as error:
            raise unittest.SkipTest(f"needs nftables ({error})") from error

    def heal(self):
        return self._add("clear", [], [])

    def _add(self, kind, senders, receivers, protocol=0, size=0, chance=0, mbit_per_s=0, seconds=0):
        masks = [sum(1 << node for node in nodes) for nodes in (senders, receivers)]
        print(kind, *masks, int(protocol), size, chance, mbit_per_s * 1e6 / 8, seconds,
              file=self._wire.stdin, flush=True)
        if (answer := self._wire.stdout.readline()) != "ok\n":
            raise OSError(f"the wire refuses the fault: {answer.strip()}" if answer else "the wire has ended")
        return monotonic()

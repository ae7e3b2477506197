"""Several nodes on one machine: network namespaces joined by a bridge. Needs root.

    with Lab(4) as lab:
        subprocess.run(lab.nodes[1].command("ping", "-c1", lab.nodes[0].address))
        lab.cut(senders=[0], receivers=[1, 2, 3])

Each node has one interface, `eth0`. Its other end, `node.port`, is on a bridge in a further
namespace, `lab.switch`. No namespace has a name: each is held only by a descriptor of this process
and by the programs inside it. So labs cannot collide or reach the machine's own network, and
nothing is left behind, even after kill -9.
"""

import ctypes
import ipaddress
import itertools
import os
import re
import shutil
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

INTERFACE = "eth0"
BRIDGE = "br0"
SUBNET = ipaddress.ip_network("10.0.0.0/16")

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _check(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _in_new_thread(function):
    """A network namespace belongs to a thread, so a throwaway one can change it freely."""
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(function).result()


class Namespace:
    def __init__(self):
        def create():
            _check(_libc.unshare(_CLONE_NEWNET))
            return os.open("/proc/thread-self/ns/net", os.O_RDONLY)

        self._fd = _in_new_thread(create)
        self.path = f"/proc/{os.getpid()}/fd/{self._fd}"

    def close(self):
        os.close(self._fd)

    def command(self, *argv):
        """The command line that runs `argv` in here, as the same process."""
        return ["nsenter", f"--net={self.path}", *map(str, argv)]

    def run(self, *argv, script=None):
        """Runs a command to its end, with `script` as its input, and returns its output."""
        done = subprocess.run(self.command(*argv), input=script, text=True, capture_output=True)
        if done.returncode != 0:
            raise OSError(f"{' '.join(map(str, argv))}: {done.stderr.strip()}")
        return done.stdout

    def enter(self):
        """Moves the calling thread in here."""
        _check(_libc.setns(self._fd, _CLONE_NEWNET))

    def call(self, function):
        """Returns function(), called in here. Sockets that it opens stay in the namespace."""

        def enter_and_call():
            self.enter()
            return function()

        return _in_new_thread(enter_and_call)


class Node(Namespace):
    def __init__(self, index):
        super().__init__()
        self.address = str(SUBNET[index + 1])
        self.port = f"port{index}"

    def port_on(self, rail: int) -> str:
        return f"{self.port}r{rail}" if rail else self.port


class Lab:
    DATA_PACKETS = "ip protocol tcp"
    rails = 1

    def __init__(self, node_count, mtu=1500):
        self.switch = Namespace()
        self.nodes = [Node(index) for index in range(node_count)]
        self._cut_numbers = itertools.count()
        links = [f"link add {BRIDGE} up type bridge"]
        for node in self.nodes:
            links += [
                f"link add {node.port} mtu {mtu} type veth"
                f" peer name {INTERFACE} mtu {mtu} netns {node.path}",
                f"link set {node.port} master {BRIDGE} up",
            ]
        self.switch.run("ip", "-batch", "-", script="\n".join(links) + "\n")
        for node in self.nodes:
            node.run("ip", "-batch", "-", script=(
                f"address add {node.address}/{SUBNET.prefixlen} dev {INTERFACE}\n"
                f"link set {INTERFACE} up\n"
                "link set lo up\n"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for namespace in [*self.nodes, self.switch]:
            namespace.close()

    def add_rail(self, mtu: int = 1500) -> None:
        """Gives each node another interface, `eth1` at first, on a bridge and a subnet of their own.

        A cut, and dropped datagrams, strike all rails.
        """
        rail, self.rails = self.rails, self.rails + 1
        self.switch.run("ip", "-batch", "-", script=f"link add br{rail} up type bridge\n" + "".join(
            f"link add {node.port_on(rail)} mtu {mtu} type veth peer name eth{rail} mtu {mtu} netns {node.path}\n"
            f"link set {node.port_on(rail)} master br{rail} up\n" for node in self.nodes))
        for node in self.nodes:
            address = ipaddress.ip_address(node.address) + rail * SUBNET.num_addresses
            node.run("ip", "-batch", "-", script=(
                f"address add {address}/{SUBNET.prefixlen} dev eth{rail}\nlink set eth{rail} up\n"))

    def _ports(self, indices: Iterable[int]) -> str:
        return ", ".join(self.nodes[index].port_on(rail) for index in indices for rail in range(self.rails))

    def cut(self, senders, receivers, both_ways=True, only_tcp=False, mtu=None):
        """Silently drops what the senders send to the receivers. Returns a handle for heal().

        With an `mtu`, packets of up to that size still pass.
        """
        table = f"cut{next(self._cut_numbers)}"
        rules = [self._drop_rule(senders, receivers)]
        if both_ways:
            rules.append(self._drop_rule(receivers, senders))
        if only_tcp:
            rules = [f"  {self.DATA_PACKETS}{rule}" for rule in rules]
        if mtu:
            rules = [f"  meta length > {mtu}{rule}" for rule in rules]
        self.switch.run("nft", "-f", "-", script=(
            f"table bridge {table} {{\n chain forward {{\n"
            f"  type filter hook forward priority 0;\n{''.join(rules)} }}\n}}\n"))
        return table

    def drop_datagrams(self, nodes, percent=0, gap_ms=0, period_ms=0):
        """Drops UDP to and from `nodes`: `percent` of it, or all for `gap_ms` in each `period_ms`.

        Returns a handle for heal().
        """
        table = f"drop{next(self._cut_numbers)}"
        ports = self._ports(nodes)
        kind = "type inet_proto; flags dynamic"
        rules = [f"numgen random mod 100 < {percent} drop"] if percent else [
            "ip protocol != @period add @period { ip protocol } add @gap { ip protocol }",
            "ip protocol @gap drop"]
        self.switch.run("nft", "-f", "-", script=f"""
            table bridge {table} {{
              set period {{ {kind}; timeout {period_ms}ms; }}
              set gap {{ {kind}; timeout {gap_ms}ms; }}
              chain forward {{
                type filter hook forward priority 0;
                ip protocol != udp accept
                iifname != {{ {ports} }} oifname != {{ {ports} }} accept
                {"; ".join(rules)}
              }}
            }}
            """)
        return table

    def open_paths_slowly(self, setup_ms, idle_s=30, among=None):
        """Drops a path's packets for `setup_ms` after its first use, and after each idleness.

        That is for the paths `among` some nodes, by default all. Of two calls, the slower counts.
        Returns a handle for held_up_paths().
        """
        addresses = ", ".join(self.nodes[i].address for i in among or range(len(self.nodes)))
        table = f"cold{next(self._cut_numbers)}"
        path = "ip saddr . ip daddr"
        kind = "type ipv4_addr . ipv4_addr; flags dynamic"
        self.switch.run("nft", "-f", "-", script=f"""
            table bridge {table} {{
              set known {{ {kind}; timeout {idle_s}s; }}
              set opening {{ {kind}; timeout {setup_ms}ms; }}
              set held_up {{ {kind}; }}
              chain note {{
                type filter hook forward priority -1;
                ip saddr != {{ {addresses} }} accept
                ip daddr != {{ {addresses} }} accept
                {path} != @known add @opening {{ {path} }}
                update @known {{ {path} }}
              }}
              chain forward {{
                type filter hook forward priority 0;
                {path} @opening add @held_up {{ {path} }} drop
              }}
            }}
            """)
        return table

    def held_up_paths(self, table):
        """The (sender, receiver) of every path that dropped a packet while it was opening."""
        listing = self.switch.run("nft", "list", "set", "bridge", table, "held_up")
        index = {node.address: number for number, node in enumerate(self.nodes)}
        return {(index[a], index[b]) for a, b in re.findall(r"([\d.]+) \. ([\d.]+)", listing)}

    def filter(self, node, rule):
        """Applies nftables rules to what reaches a node. Returns a handle for unfilter().

        The rules may keep pairs of ports in the set `flows`.
        """
        table = f"filter{next(self._cut_numbers)}"
        self.nodes[node].run("nft", "-f", "-", script=(
            f"table ip {table} {{\n set flows {{ type inet_service . inet_service; flags dynamic; }}\n"
            " chain input {\n"
            f"  type filter hook input priority 0;\n  {rule}\n }}\n}}\n"))
        return node, table

    def unfilter(self, handle):
        node, table = handle
        self.nodes[node].run("nft", "delete", "table", "ip", table)

    def heal(self, cut):
        self.switch.run("nft", "delete", "table", "bridge", cut)

    def _drop_rule(self, senders, receivers):
        return f"  iifname {{ {self._ports(senders)} }} oifname {{ {self._ports(receivers)} }} drop\n"


def why_unavailable():
    """What keeps a Lab from being built here, or None."""
    for program in ("ip", "nft", "nsenter"):
        if not shutil.which(program):
            return f"the program '{program}' is not installed"
    try:
        with Lab(2) as lab:
            lab.heal(lab.cut([0], [1]))
    except OSError as error:
        return f"network namespaces with nftables cannot be set up, which needs root ({error})"
    return None

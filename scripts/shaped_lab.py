#!/usr/bin/env python3
"""Runs one job on several nodes of this machine, joined by links of a chosen speed. Needs root.

    scripts/shaped_lab.py --nodes 8 -n 2 --mbit 1000 --bursts W -- build/bin/latecomer bench W

Each node is a network namespace (netlab.py) with its own share of the cores. Both directions of
its link are a token bucket in front of one first-in, first-out queue, like a switch port.
With --hidden both are beyond the sight of the node's kernel, like a hypervisor's rate cap.
"""

import argparse
import contextlib
import csv
import heapq
import itertools
import os
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import netlab

DEFAULT_LAUNCHER = Path(__file__).resolve().parent.parent / "build/bin/latecomer"
RENDEZVOUS_PORT = 29500

# The bucket holds this much of the link's time, or a timer that fires late would cost bandwidth.
_BUCKET_S = 250e-6
# It must also hold one of TCP's 64 KiB batches, or the shaper cuts them up and a 2 Gb/s link carries
# little more than 1. Links so slow that this would be a long time keep up anyway.
_BATCH_BYTES = 80 * 1024
_LONGEST_BUCKET_S = 1.4e-3
_DISCARD_PORT = 9
_HEADER_BYTES = {"ethernet": 14, "ip and udp": 28}
_SO_SNDBUFFORCE = 32


class ShapedLab(netlab.Lab):
    """`workers` run jobs. One more node, on a link without limit, is the far end of all bursts."""

    def __init__(self, node_count, mbit, queue_kib=8192, mtu=9000, hidden=False, rails=1):
        super().__init__(node_count + 1, mtu=mtu)
        *self.workers, self.outsider = self.nodes
        self.mtu = mtu
        self._hosts = []
        if mbit is None:
            return
        self.bytes_per_s = mbit * 1e6 / 8
        batch = min(_BATCH_BYTES, self.bytes_per_s * _LONGEST_BUCKET_S)
        bucket = round(max(2 * mtu, batch, self.bytes_per_s * _BUCKET_S))
        shape = f"root tbf rate {mbit}mbit burst {bucket} limit {queue_kib * 1024}".split()
        self._hosts = [self._insert_host(node) for node in self.workers] if hidden else []
        for node, sender in zip(self.workers, self._hosts or self.workers):
            sender.run("tc", "qdisc", "add", "dev", netlab.INTERFACE, *shape)
            self.switch.run("tc", "qdisc", "add", "dev", node.port, *shape)
        for rail in range(1, rails):
            self.add_rail(mtu)
            for node in self.workers:
                node.run("tc", "qdisc", "add", "dev", f"eth{rail}", *shape)
                self.switch.run("tc", "qdisc", "add", "dev", node.port_on(rail), *shape)

    def __exit__(self, *error):
        for host in self._hosts:
            host.close()
        super().__exit__(*error)

    def _insert_host(self, node):
        """A router before the node. Unlike a bridge, it frees a packet's sender to send more."""
        host, outer = netlab.Namespace(), netlab.INTERFACE
        self.switch.run("ip", "-batch", "-", script=f"""
            link set {node.port} netns {host.path} name guest
            link add {node.port} mtu {self.mtu} type veth peer {outer} mtu {self.mtu} netns {host.path}
            link set {node.port} master {netlab.BRIDGE} up
            """)
        address = netlab.SUBNET[-2 - self.workers.index(node)]
        host.run("ip", "-batch", "-", script=f"""
            address add {address}/{netlab.SUBNET.prefixlen} dev {outer}
            link set {outer} up
            link set guest up
            route add {node.address} dev guest
            """)
        host.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.proxy_arp=1",
                 *(f"net.ipv4.neigh.{device}.proxy_delay=0" for device in ("guest", outer)))
        return host

    def command_on(self, node: netlab.Node, *argv: object) -> list[str]:
        return node.command(*argv)

    def run_job(self, ranks_per_node, program, launcher=DEFAULT_LAUNCHER, env=None, timeout_s=None,
                **streams):
        """Starts the launcher on every node. Returns the first exit code that is not 0, or 0."""
        env = {**os.environ, "LATECOMER_JOB": "shaped-lab", "LATECOMER_SECRET": secrets.token_hex(32),
               **(env or {})}
        if self.rails > 1:
            env["LATECOMER_RAILS"] = str(self.rails)
        count = len(self.workers)
        commands = [
            self.command_on(node, "taskset", "-c", ",".join(map(str, cores)), launcher, "run",
                            "-n", ranks_per_node, "--node", index, "--nodes", count,
                            "--rendezvous", f"{self.workers[0].address}:{RENDEZVOUS_PORT}",
                            "--", *program)
            for index, (node, cores) in enumerate(zip(self.workers, _share_cores(count)))
        ]
        return run_together(commands, timeout_s, env=env, **streams)

    @contextlib.contextmanager
    def bursts(self, workload_folder):
        """Plays a workload's bursts, over and over, as UDP traffic to and from each node."""
        player = _BurstPlayer(self, _read_bursts(workload_folder, len(self.workers)))
        player.start()
        try:
            yield
        finally:
            player.stop()


def run_together(commands, timeout_s=None, **popen_options):
    """Leaves none of them running. Returns the first exit code that is not 0, or 0."""
    deadline = timeout_s and time.monotonic() + timeout_s
    processes = []
    try:
        for command in commands:
            processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, **popen_options))
        codes = [process.wait(deadline and deadline - time.monotonic()) for process in processes]
        return next((code for code in codes if code != 0), 0)
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()


def _share_cores(node_count):
    cores = sorted(os.sched_getaffinity(0))
    each = len(cores) // node_count
    if each == 0:
        return [[cores[node % len(cores)]] for node in range(node_count)]
    return [cores[node * each:(node + 1) * each] for node in range(node_count)]


def _read_bursts(folder, node_count):
    """As (start, duration, node, share), in seconds."""
    path = Path(folder) / "bursts.csv"
    with open(path, newline="") as file:
        rows = csv.DictReader(file, skipinitialspace=True)
        try:
            bursts = [(float(row["start_us"]) / 1e6, float(row["duration_us"]) / 1e6,
                       range(node_count).index(int(row["node"])), float(row["share"]))
                      for row in rows]
        except (KeyError, TypeError, ValueError) as error:
            raise ValueError(f"{path}:{rows.line_num}: not a burst on one of {node_count} nodes "
                             f"({error})") from None
    return bursts


class _BurstPlayer(threading.Thread):
    """Sends evenly spaced packets for the length of each burst, whatever becomes of them."""

    def __init__(self, lab, bursts):
        super().__init__()
        self._lab = lab
        self._payload = bytes(lab.mtu - _HEADER_BYTES["ip and udp"])
        self._packet_s = (lab.mtu + _HEADER_BYTES["ethernet"]) / lab.bytes_per_s
        self._bursts = [burst for burst in bursts if self._packet_count(burst) > 0]
        self._stopping = threading.Event()
        self._sockets = {node: node.call(self._open_socket) for node in lab.nodes}

    @staticmethod
    def _open_socket():
        # Bound but never read, so that arriving packets vanish without an ICMP reply.
        udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, 1 << 28)
        udp.bind(("", _DISCARD_PORT))
        return udp

    def _packet_count(self, burst):
        _, duration, _, share = burst
        return round(duration * share / self._packet_s)

    def _packets(self, burst):
        start, _, node, share = burst
        for number in range(self._packet_count(burst)):
            yield start + number * self._packet_s / share, node

    def run(self):
        if not self._bursts:
            return
        period = max(start + duration for start, duration, _, _ in self._bursts)
        outsider = self._lab.outsider
        for origin in itertools.count(time.monotonic(), period):
            for due, index in heapq.merge(*map(self._packets, self._bursts)):
                if self._stopping.wait(origin + due - time.monotonic()):
                    return
                node = self._lab.workers[index]
                self._sockets[node].sendto(self._payload, (outsider.address, _DISCARD_PORT))
                self._sockets[outsider].sendto(self._payload, (node.address, _DISCARD_PORT))

    def stop(self):
        self._stopping.set()
        self.join()
        for udp in self._sockets.values():
            udp.close()


def add_link_options(parser):
    parser.add_argument("--nodes", type=int, default=8, help="[8]")
    parser.add_argument("-n", "--ranks-per-node", type=int, default=2, help="[2]")
    parser.add_argument("--mbit", type=int, default=1000, help="of each link, each way [1000]")
    parser.add_argument("--queue-kib", type=int, default=8192,
                        help="in front of each link; more is dropped [8192]")
    parser.add_argument("--mtu", type=int, default=9000, help="[9000]")
    # Plays a hypervisor's rate cap without machines. Measured so on 8 nodes, pacing at the link's
    # rate took 131 ms, and the build before it 170 to 210. Off because an ordinary link holds its
    # sender back. Turn it on to test pacing against drops. See journal/dropping-queues.md.
    parser.add_argument("--hidden", action="store_true", help="no queue holds a sender back")


def build_lab(options, rails=1):
    """From the options above. Ends the program if this machine cannot."""
    if reason := netlab.why_unavailable():
        sys.exit(reason)
    return ShapedLab(options.nodes, options.mbit, options.queue_kib, options.mtu, options.hidden, rails)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_link_options(parser)
    parser.add_argument("--rails", type=int, default=1, help="links a node; only the first is hidden or has bursts [1]")
    parser.add_argument("--bursts", metavar="WORKLOAD", help="play this folder's bursts.csv")
    parser.add_argument("--launcher", default=DEFAULT_LAUNCHER, help="[build/bin/latecomer]")
    parser.add_argument("program", nargs="+")
    options = parser.parse_args()
    for ending in (signal.SIGINT, signal.SIGTERM):
        signal.signal(ending, lambda number, _: sys.exit(128 + number))
    try:
        with build_lab(options, options.rails) as lab:
            with lab.bursts(options.bursts) if options.bursts else contextlib.nullcontext():
                return lab.run_job(options.ranks_per_node, options.program, options.launcher)
    except (OSError, ValueError) as error:
        return str(error)


if __name__ == "__main__":
    sys.exit(main())

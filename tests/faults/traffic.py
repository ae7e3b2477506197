"""Other people's traffic in a Lab: an intruder who can see the wire, and plain congestion."""

import contextlib
import itertools
import json
import random
import socket
import struct
import time

import netlab
from background import Background
from job import PORTS, RENDEZVOUS_PORT

_ALL_PROTOCOLS = 3
_IP_START, _PORTS_START = 14, 34
_TCP, _UDP = 6, 17
_BULK_PORT = 5001
_MOST_HELD = 600


class Intruder(Background):
    """Works from the lab's last node, and taps the switch.

    It replays recorded datagrams with their true source address, whole or damaged, and even
    across a cut. It scans the job's ports, and sends there garbage, nothing, or the recorded
    opening of a real connection.
    """

    def __init__(self, lab, seed):
        super().__init__([self._listen, self._replay, self._scan])
        self._lab, self._random = lab, random.Random(seed)
        self._tap = lab.switch.call(lambda: socket.socket(
            socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ALL_PROTOCOLS)))
        self._tap.settimeout(0.1)
        self._port_of = {socket.inet_aton(node.address): node.port for node in lab.nodes[:-1]}
        self._datagrams, self._openings, self._held = [], {}, []
        self.secrets, self.saw_a_secret = [], False
        self.datagrams_sent = self.connections_made = 0

    def __exit__(self, *_):
        super().__exit__()
        for held in [self._tap, *self._held]:
            held.close()

    def _listen(self):
        frame, (_, _, direction, *_) = self._tap.recvfrom(2048)
        source, target = frame[26:30], frame[30:34]
        if direction == socket.PACKET_OUTGOING or not {source, target} <= self._port_of.keys():
            return
        self.saw_a_secret |= any(secret.encode() in frame for secret in self.secrets)
        if frame[_IP_START + 9] == _UDP:
            self._datagrams.append(frame)
        elif frame[_IP_START + 9] == _TCP:
            payload = frame[_PORTS_START + 4 * (frame[_PORTS_START + 12] >> 4):]
            (port,) = struct.unpack_from("!H", frame, _PORTS_START + 2)
            if payload and (port in PORTS or port == RENDEZVOUS_PORT):
                stream = source, frame[_PORTS_START:_PORTS_START + 2], target, port
                self._openings[stream] = (self._openings.get(stream, b"") + payload)[:4096]

    def _replay(self):
        time.sleep(0.005)
        recent = self._datagrams[-self._random.choice([30, 1_000_000]):]
        for frame in map(bytearray, self._random.sample(recent, min(10, len(recent)))):
            frame[_PORTS_START + 6:_PORTS_START + 8] = bytes(2)  # No UDP checksum.
            if self._random.random() < 0.3:
                spot = self._random.randrange(_PORTS_START + 8, len(frame))
                frame[spot] ^= 1 << self._random.randrange(8)
            self._tap.sendto(frame, (self._port_of[bytes(frame[30:34])], 0))
            self.datagrams_sent += 1

    def _scan(self):
        time.sleep(0.02)
        self._lab.nodes[-1].call(self._scan_one_node)

    def _scan_one_node(self):
        address = self._random.choice(self._lab.nodes[:-1]).address
        for port in [RENDEZVOUS_PORT, *PORTS]:
            garbage = self._random.randbytes(self._random.choice([0, 1, 24, 64, 1400]))
            with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                datagrams.sendto(garbage, (address, port))
            with contextlib.suppress(OSError):
                self._connect(address, port).sendall(
                    self._random.choice([garbage, b"\xff" * 100_000, self._opening()]))
                # Now and then, more silent connections than a process is willing to hold.
                for _ in range(300 if self._random.random() < 0.05 else 0):
                    self._connect(address, port)

    def _connect(self, address, port):
        if len(self._held) == _MOST_HELD:
            self._held.pop(0).close()
        self._held.append(socket.create_connection((address, port), timeout=0.1))
        self.connections_made += 1
        return self._held[-1]

    def _opening(self):
        return self._random.choice([b"", *list(self._openings.values())])


class Congestion(Background):
    """Narrows every link, both ways, and may keep its queue full with bulk TCP round the nodes."""

    def __init__(self, lab, mbit_s, cross_traffic, queue_ms=100):
        self._lab, self._mbit_s, self._since = lab, mbit_s, time.monotonic()
        shape = ["root", "tbf", "rate", f"{mbit_s}mbit", "burst", "32k", "latency", f"{queue_ms}ms"]
        self._streams = []
        for sender, receiver in itertools.pairwise([*lab.nodes, lab.nodes[0]]):
            sender.run("tc", "qdisc", "add", "dev", netlab.INTERFACE, *shape)
            lab.switch.run("tc", "qdisc", "add", "dev", sender.port, *shape)
            if cross_traffic:
                self._streams.append(self._connect(sender, receiver))
        block = bytes(1 << 16)
        # It must keep sending even where it shares starved cores with the job.
        super().__init__([lambda out=out: out.send(block) for out, _ in self._streams]
                         + [lambda into=into: into.recv(len(block)) for _, into in self._streams],
                         nice=-15)

    @staticmethod
    def _connect(sender, receiver):
        with receiver.call(lambda: socket.create_server(("", _BULK_PORT))) as listener:
            ends = (sender.call(lambda: socket.create_connection((receiver.address, _BULK_PORT))),
                    listener.accept()[0])
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")  # It fills queues.
        for end in ends:
            end.settimeout(0.1)
        return ends

    def __exit__(self, *_):
        super().__exit__()
        for end in itertools.chain(*self._streams):
            end.close()

    def usage(self):
        """How busy the least busy outgoing link has been, and what all queues dropped."""
        show = ["tc", "-json", "-stats", "qdisc", "show", "dev"]
        queues = [json.loads(node.run(*show, netlab.INTERFACE))[0] for node in self._lab.nodes]
        ports = [json.loads(self._lab.switch.run(*show, node.port))[0] for node in self._lab.nodes]
        capacity_bytes = self._mbit_s * 1e6 / 8 * (time.monotonic() - self._since)
        return {"least_link_use": round(min(q["bytes"] for q in queues) / capacity_bytes, 3),
                "packets_dropped": sum(queue["drops"] for queue in queues + ports)}

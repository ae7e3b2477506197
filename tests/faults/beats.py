"""Watches the network and the machines, apart from the library under test.

A fault that is dealt from outside may take long to arrive, and comes with no exact time. So every
machine sends a *beat*, a datagram with the time, to its two neighbours and to the machine opposite,
and writes down every *silence* of those that send to it. The same record tells a false alarm from a
network that really stood still.
"""

import contextlib
import select
import socket
import struct
import threading
import time

PERIOD_S = 0.05
LEAST_SILENCE_S = 0.35
_BEAT = struct.Struct("<Id")


class Beats(threading.Thread):
    def __init__(self, machine, addresses, port):
        super().__init__(daemon=True)
        count = len(addresses)
        self._machine = machine
        self._targets = {(addresses[(machine + step) % count], port) for step in (1, -1, count // 2)}
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("", port))
        self._socket.setblocking(False)
        self._latest = {}  # For each sender: when its latest beat was sent, and when it came.
        self._silences = []
        self._finished = threading.Event()

    def run(self):
        while not self._finished.is_set():
            now = time.time()
            for target in self._targets:
                with contextlib.suppress(OSError):
                    self._socket.sendto(_BEAT.pack(self._machine, now), target)
            while (left_s := now + PERIOD_S - time.time()) > 0:
                if select.select([self._socket], [], [], left_s)[0]:
                    self._receive()

    def _receive(self):
        with contextlib.suppress(OSError, struct.error):
            sender, sent = _BEAT.unpack(self._socket.recv(_BEAT.size + 1))
            now = time.time()
            self._note_silence(sender, now, end=round(now, 3))
            self._latest[sender] = sent, now

    def _note_silence(self, sender, now, **end):
        sent, came = self._latest.get(sender, (now, now))
        if now - came > LEAST_SILENCE_S:
            self._silences.append({"from": sender, "last_sent": round(sent, 3), **end})

    def finish(self):
        """The silences. One that still lasts has no end."""
        self._finished.set()
        self.join()
        for sender in self._latest:
            self._note_silence(sender, time.time())
        return self._silences

"""The barrier between two runs, at which every machine hands in its report on the last.

Machine 0 listens only for the length of a roll call, and all that it ever sends is the time, once
everybody is there. A connection that closes without it means that the campaign is over.
"""

import json
import random
import selectors
import socket
import struct
import time

_TIME = struct.Struct("<d")


class Absent(Exception):
    """The campaign cannot go on."""


def answer(address, token, machine, report, patience_s):
    """On any machine but 0: when all were there, or None. `token` names this roll call."""
    deadline = time.monotonic() + patience_s
    line = json.dumps({"token": token, "machine": machine, "report": report}).encode() + b"\n"
    pause_s = 0.02
    while True:
        try:
            connection = socket.create_connection(address, timeout=5)
            break
        except OSError as error:
            if time.monotonic() > deadline:
                raise Absent(f"machine 0 does not answer: {error}") from error
            time.sleep(pause_s * random.uniform(0.5, 1.5))
            pause_s = min(2 * pause_s, 0.5)
    with connection:
        try:
            connection.settimeout(2 * patience_s)
            connection.sendall(line)
            reply = connection.makefile("rb").read(_TIME.size)
        except OSError as error:
            raise Absent(f"machine 0 has gone: {error}") from error
    return _TIME.unpack(reply)[0] if len(reply) == _TIME.size else None


class RollCall:
    """On machine 0. Leaving the `with` block without release() dismisses the others."""

    def __init__(self, port, token, machines):
        self._port, self._token, self._machines = port, token, machines
        self._connections = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for connection in self._connections:
            connection.close()

    def gather(self, own_report, patience_s):
        """The reports of all machines, in order."""
        reports = {0: own_report}
        deadline = time.monotonic() + patience_s
        with (socket.create_server(("", self._port), backlog=4096) as listener,
              selectors.DefaultSelector() as selector):
            selector.register(listener, selectors.EVENT_READ)
            while len(reports) < self._machines:
                if time.monotonic() > deadline:
                    absent = sorted(set(range(self._machines)) - reports.keys())
                    raise Absent(f"{len(absent)} machines are absent, or have another plan or other "
                                 f"options: {absent[:20]}")
                for key, _ in selector.select(timeout=1):
                    if key.fileobj is listener:
                        self._connections.append(listener.accept()[0])
                        selector.register(self._connections[-1], selectors.EVENT_READ, bytearray())
                    elif self._has_ended(key.fileobj, key.data):
                        selector.unregister(key.fileobj)
                        reports.update(self._parse(key.data))
        return [reports[machine] for machine in range(self._machines)]

    def release(self):
        now = time.time()
        for connection in self._connections:
            try:
                connection.send(_TIME.pack(now))
            except OSError:
                pass  # A stranger, or a machine that the next roll call will miss.
        return now

    @staticmethod
    def _has_ended(connection, received):
        try:
            more = connection.recv(1 << 16)
        except OSError:
            return True
        received += more
        return not more or more.endswith(b"\n")

    def _parse(self, line):
        try:
            message = json.loads(line)
            if message["token"] == self._token and 0 < message["machine"] < self._machines:
                return {message["machine"]: message["report"]}
        except (ValueError, KeyError, TypeError):
            pass  # A stranger.
        return {}

"""Measures how far each machine's clock is from machine 0's, apart from the library under test.

Machines form a tree. Each asks its parent the time; the answer was true at some instant between the
question and its own arrival, which gives an *offset* and a bound on its *error*. A parent answers
with machine 0's time as best it knows it, and adds its own error. Of each few seconds' *readings*,
the one with the least error is kept.
"""

import contextlib
import math
import select
import socket
import struct
import threading
import time
from functools import cache

RADIX = 32
PERIOD_S = 0.25
READING_EVERY_S = 5
# Seconds a second. Quartz is better than this.
MOST_DRIFT = 1e-4
_QUESTION = struct.Struct("<d")
_ANSWER = struct.Struct("<ddd")


class Clock:
    """`readings` are triples of this machine's time, the offset and the error."""

    def __init__(self, readings):
        self.readings = readings
        self.worst_error_s = 0  # Of all the times that have been corrected.
        self._for_second = cache(self.offset_and_error)

    def offset_and_error(self, own_s):
        return min(((offset_s, error_s + MOST_DRIFT * abs(own_s - at_s))
                    for at_s, offset_s, error_s in self.readings),
                   key=lambda pair: pair[1], default=(0, math.inf))

    def corrected(self, own_s):
        offset_s, error_s = self._for_second(round(own_s))
        self.worst_error_s = max(self.worst_error_s, error_s)
        return own_s + offset_s


class ClockWatch(threading.Thread):
    def __init__(self, machine, addresses, port):
        super().__init__(daemon=True)
        self.clock = Clock([])
        self._parent = (addresses[(machine - 1) // RADIX], port) if machine else None
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("", port))
        self._socket.setblocking(False)

    def run(self):
        while True:
            now = time.time()
            if self._parent:
                with contextlib.suppress(OSError):
                    self._socket.sendto(_QUESTION.pack(now), self._parent)
            else:
                self._keep(now, 0, 0)
            while (left_s := now + PERIOD_S - time.time()) > 0:
                if select.select([self._socket], [], [], left_s)[0]:
                    with contextlib.suppress(OSError):
                        self._handle(*self._socket.recvfrom(_ANSWER.size + 1), time.time())

    def _handle(self, datagram, sender, now):
        if len(datagram) == _QUESTION.size and self.clock.readings:
            offset_s, error_s = self.clock.offset_and_error(now)
            self._socket.sendto(_ANSWER.pack(*_QUESTION.unpack(datagram), now + offset_s, error_s),
                                sender)
        elif len(datagram) == _ANSWER.size:
            asked, answer, error_s = _ANSWER.unpack(datagram)
            self._keep(now, answer - (asked + now) / 2, error_s + abs(now - asked) / 2)

    def _keep(self, now, offset_s, error_s):
        readings, reading = self.clock.readings, (round(now, 2), round(offset_s, 6), round(error_s, 6))
        if not readings or readings[-1][0] // READING_EVERY_S != now // READING_EVERY_S:
            readings.append(reading)
        elif error_s < readings[-1][2]:
            readings[-1] = reading

"""The faults of a plan that machines deal to themselves, by the clock."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time
from fractions import Fraction

from history import read_events
from resets import reset_connections

_TUNSETIFF, _IFF_TUN = 0x400454CA, 1
_WHICH_RANKS = {"first": slice(1), "last": slice(-1, None), "all": slice(None)}


def machines_of(fault, machines):
    """A plan gives places as shares of the job, so that it suits any number of machines."""
    first = int(Fraction(fault["at"]) * machines)
    return range(first, int(Fraction(fault["to"]) * machines) if "to" in fault else first + 1)


@contextlib.contextmanager
def _black_hole():
    """A device that silently swallows what is routed to it. Its routes end with it, come what may."""
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        request = fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"hole%d", _IFF_TUN))
        name = request[:16].rstrip(b"\0").decode()
        subprocess.run(["ip", "link", "set", name, "up"], check=True)
        yield name


def newest_starts(history_folder):
    """The first event of each rank's newest process, by rank."""
    starts = [events[0] for events in map(read_events, history_folder.glob("*.events")) if events]
    starts.sort(key=lambda start: (start["rank"], start["ns"]))
    return list({start["rank"]: start for start in starts}.values())


class OwnFaults:
    """`wait_until(unix_s)` returns false if the job is to stop instead. `launch(*options)` starts this
    machine's launcher."""

    def __init__(self, machine, addresses, history_folder, wait_until, launch):
        self._launch, self.launcher = launch, launch()
        self.resets = None  # How many connections, if the plan has asked for any.
        self._machine, self._addresses = machine, addresses
        self._folder, self._wait_until = history_folder, wait_until

    def deal(self, fault, due):
        """This machine's part in the fault, as an entry of the fault log, if it has one."""
        if fault["kind"] == "outage":
            entry = self._cut([self._machine], due, fault["for_s"])
            return entry and {**entry, "others": entry["nodes"]}
        hit = machines_of(fault, len(self._addresses))
        if fault["kind"] == "cut":
            return self._cut(hit, due, fault["for_s"])
        if fault["kind"] == "reset":
            return self._reset(fault, due) if self._machine in hit else None
        if self._machine in hit and self._wait_until(due):
            return (self._replace if fault["kind"] == "replace" else self._signal)(fault, due)
        return None

    def _reset(self, fault, due):
        """That is no fault to the checker, so it excuses no error."""
        for turn in range(fault.get("times", 1)):
            if self._wait_until(due + turn * fault.get("every_s", 0)):
                self.resets = (self.resets or 0) + sum(
                    reset_connections(start["pid"]) for start in newest_starts(self._folder))

    def _replace(self, fault, due):
        """The launcher dies with its ranks, and a replacement is started."""
        entry = {"kind": "kill", "ranks": [start["rank"] for start in newest_starts(self._folder)],
                 "start": time.time()}
        self.launcher.kill()
        self.launcher.wait()
        entry["in_effect"] = time.time()
        self._wait_until(due + fault["after_s"])
        entry["replaced"] = time.time()
        self.launcher = self._launch("--replacement")
        return entry

    def _signal(self, fault, due):
        chosen = newest_starts(self._folder)[_WHICH_RANKS[fault["ranks"]]]

        def send(number):
            for start in chosen:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(start["pid"], number)
            return time.time()

        entry = {"kind": fault["kind"], "ranks": [start["rank"] for start in chosen],
                 "start": time.time()}
        if fault["kind"] == "kill":
            return {**entry, "in_effect": send(signal.SIGKILL)}
        try:
            entry["in_effect"] = send(signal.SIGSTOP)
            self._wait_until(due + fault["for_s"])
        finally:
            entry["end"] = send(signal.SIGCONT)
        return entry

    def _cut(self, hit, due, for_s):
        inside = self._machine in hit
        far_side = [address for other, address in enumerate(self._addresses)
                    if (other in hit) != inside]
        with _black_hole() as hole:
            if not self._wait_until(due):
                return None
            entry = {"kind": "cut", "nodes": [self._machine] if inside else [], "start": time.time()}
            subprocess.run(["ip", "-batch", "-"], text=True, check=True,
                           input="".join(f"route add {address} dev {hole}\n" for address in far_side))
            entry["in_effect"] = time.time()
            self._wait_until(due + for_s)
        return {**entry, "end": time.time()}

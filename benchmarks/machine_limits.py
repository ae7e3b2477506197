#!/usr/bin/env python3
"""Measures what each of many machines can do at best, and how far its clock is from the first's.

Start it on all at once. They form a ring, in which each sends the next two vectors while it receives
two, as every node must in a long sum. where_time_goes.py reads the result.
"""

import argparse
import json
import select
import socket
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/faults"))

from campaign.watch import read_counts
from clocks import ClockWatch

VECTOR_BYTES = 4 << 20
VECTORS_IN_MEMORY = 32  # More than a cache holds.
ROUNDS = 15
PATIENCE_S = 90
QUIET_S = 3


def median_s(action: Callable[[], object]) -> float:
    times = []
    for _ in range(ROUNDS):
        start_s = time.perf_counter()
        action()
        times.append(time.perf_counter() - start_s)
    return statistics.median(times)


def memory_costs() -> dict[str, float]:
    """For one vector that is in no cache."""
    memory, vector = bytearray(b"\1") * (VECTORS_IN_MEMORY * VECTOR_BYTES), b"\2" * VECTOR_BYTES

    def write() -> None:
        for start in range(0, len(memory), VECTOR_BYTES):
            memoryview(memory)[start:start + VECTOR_BYTES] = vector

    return {"read_s": median_s(lambda: memory.find(0)) / VECTORS_IN_MEMORY,
            "write_s": median_s(write) / VECTORS_IN_MEMORY}


def connect(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection(address, timeout=5)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def link_costs(ahead: socket.socket, behind: socket.socket, interface: str) -> dict[str, float]:
    outgoing, incoming = (memoryview(bytearray(b"\1") * (2 * VECTOR_BYTES)) for _ in range(2))
    ahead.setblocking(False)

    def swap() -> None:
        unsent, unfilled = outgoing, incoming
        while unsent or unfilled:
            readable, writable, _ = select.select([behind] if unfilled else [], [ahead] if unsent else [], [])
            if writable:
                unsent = unsent[ahead.send(unsent):]
            if readable:
                if (count := behind.recv_into(unfilled)) == 0:
                    sys.exit("the machine before this one has gone")
                unfilled = unfilled[count:]

    swap()
    before_s = sum(read_counts(interface)[:2])
    swap_s = median_s(swap)
    return {"swap_s": swap_s, "swap_cpu_s": (sum(read_counts(interface)[:2]) - before_s) / ROUNDS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--machine", type=int, required=True, help="this one's number, from 0")
    parser.add_argument("--peers", nargs="+", required=True, help="all machines, in order")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--port", type=int, default=11999)
    parser.add_argument("--watch", type=Path, required=True, help="the folder of machines.py --watch")
    options = parser.parse_args()

    clock = ClockWatch(options.machine, options.peers, options.port)
    clock.start()
    with socket.create_server(("", options.port)) as listener:
        listener.settimeout(PATIENCE_S)
        ahead = connect((options.peers[(options.machine + 1) % len(options.peers)], options.port))
        behind = listener.accept()[0]
    limits = {**link_costs(ahead, behind, options.interface), **memory_costs()}
    time.sleep(QUIET_S)
    limits["clock_offset_s"], limits["clock_error_s"] = clock.clock.offset_and_error(time.time())
    (options.watch / "limits.json").write_text(json.dumps(limits))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures what this machine's cores need to move 4 MiB, and from that the roofline of `compare.py fast`.

With nobody late, every rank must read its private input and write its output: two passes through
memory. Its node sends and receives 2 (N - 1) / N vectors over TCP, shared evenly by its cores. After a
late rank, all must still write their outputs, and its node must move its input and swap one vector.
Arithmetic, checks, copies within the cache, the halo and the agreement count as free.
"""

import argparse
import multiprocessing
import os
import select
import socket
import statistics
import time
from collections.abc import Callable

import numpy as np

VECTOR_BYTES = 4 << 20
PIECE_BYTES = 256 << 10
ROUNDS = 41

Work = Callable[[int, np.ndarray, np.ndarray], float]  # Returns the seconds that count.


def seconds_of(action: Callable[[], object]) -> float:
    start_s = time.perf_counter()
    action()
    return time.perf_counter() - start_s


def cost_ms(cores: list[int], work: Work) -> float:
    """The median time while all these cores do it. Each has just written its input, as in a step."""
    together = multiprocessing.Barrier(len(cores))
    times: multiprocessing.SimpleQueue[float] = multiprocessing.SimpleQueue()

    def play(index: int) -> None:
        os.sched_setaffinity(0, [cores[index]])
        source, target = np.ones((2, VECTOR_BYTES), np.uint8)
        for number in range(ROUNDS):
            source.fill(number)
            together.wait()
            start_s = (time.monotonic() // 0.02 + 1) * 0.02  # The barrier wakes them one by one.
            while time.monotonic() < start_s:
                pass
            times.put(1000 * work(index, source, target))

    for index in range(len(cores)):
        multiprocessing.Process(target=play, args=[index]).start()
    return statistics.median(times.get() for _ in range(ROUNDS * len(cores)))


def swap_over_tcp(count: int) -> Work:
    ends: list[socket.socket] = []
    with socket.create_server(("127.0.0.1", 0)) as server:
        while len(ends) < count:
            ends += socket.create_connection(server.getsockname()), server.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def swap(index: int, source: np.ndarray, target: np.ndarray) -> float:
        """From and to one piece that stays in cache. Waiting for the other end does not count."""
        end, busy_s = ends[index], 0.0
        for _ in range(VECTOR_BYTES // PIECE_BYTES):
            busy_s += seconds_of(lambda: end.sendall(source.data[:PIECE_BYTES]))
            missing = PIECE_BYTES
            while missing:
                if select.select([end], [], [], 0)[0]:
                    start_s = time.perf_counter()
                    missing -= end.recv_into(target.data, missing)
                    busy_s += time.perf_counter() - start_s
        return busy_s

    return swap


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4, 16])
    parser.add_argument("--late-ms", type=float, default=4)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[:options.ranks]
    if len(cores) < options.ranks or options.ranks % 2:
        parser.error("this needs an even number of ranks, and a core for each")
    multiprocessing.set_start_method("fork")
    copy = cost_ms(cores[:1], lambda _, source, target: seconds_of(lambda: np.copyto(target, source)))
    read = cost_ms(cores, lambda _, source, __: seconds_of(source.view(np.uint32).max))
    tcp = cost_ms(cores, swap_over_tcp(len(cores)))
    print(f"ms for 4 MiB: a pass {read:.2f}; to send and receive {tcp:.2f}; a copy by one core alone {copy:.2f}")
    for nodes in options.nodes:
        each = options.ranks / nodes
        calm = 2 * max(read, copy) + 2 * (nodes - 1) / nodes * tcp / each
        late = max(2 * copy, read + (copy + (nodes > 1) * tcp) / each, calm - options.late_ms)
        print(f"{nodes} nodes: {calm:.2f} ms with nobody late, {late:.2f} with one")


if __name__ == "__main__":
    main()

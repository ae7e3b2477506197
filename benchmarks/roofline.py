#!/usr/bin/python3
"""Measures what this machine's cores need to move 4 MiB, and from that the roofline of `compare.py fast`.

The roofline is for private buffers that are summed through shared memory and TCP. With nobody late,
a rank copies its input in, reads a vector's worth of inputs, and copies the result out. Its node sends
and receives 2 (N - 1) / N vectors, shared evenly by its cores. After a late rank, its own two copies
remain, and so does its node's work on one vector. Arithmetic, checks, halo and agreement count as free.
"""

import argparse
import multiprocessing
import os
import socket
import statistics
import time
from collections.abc import Callable

import numpy as np

VECTOR_BYTES = 4 << 20
PIECE_BYTES = 256 << 10
ROUNDS = 41

Work = Callable[[int, np.ndarray, np.ndarray], object]


def cost_ms(cores: list[int], work: Work) -> float:
    """The median processor time while all these cores do it. Each has just written its input, as in a step."""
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
            before_s = time.thread_time()
            work(index, source, target)
            times.put(1000 * (time.thread_time() - before_s))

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

    def swap(index: int, source: np.ndarray, target: np.ndarray) -> None:
        """From and to one piece that stays in cache."""
        for _ in range(VECTOR_BYTES // PIECE_BYTES):
            ends[index].sendall(source.data[:PIECE_BYTES])
            ends[index].recv_into(target.data, PIECE_BYTES, socket.MSG_WAITALL)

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
    copy, alone = (cost_ms(some, lambda _, source, target: np.copyto(target, source)) for some in (cores, cores[:1]))
    read = cost_ms(cores, lambda _, source, __: source.view(np.uint32).max())
    tcp = cost_ms(cores, swap_over_tcp(len(cores)))
    print(f"ms for 4 MiB: copy {copy:.2f}, on one core alone {alone:.2f}; read {read:.2f}; send and receive {tcp:.2f}")
    for nodes in options.nodes:
        each = options.ranks / nodes
        calm = 2 * copy + read + 2 * (nodes - 1) / nodes * tcp / each
        late = max(alone + copy, copy + (alone + read + (nodes > 1) * tcp) / each, calm - options.late_ms)
        print(f"{nodes} nodes: {calm:.2f} ms with nobody late, {late:.2f} with one")


if __name__ == "__main__":
    main()

"""For run.py: sums.c in Python. The first argument is `latecomer`, `mpi4py` or `torch:BACKEND`."""

from __future__ import annotations

import sys
import time

import numpy as np


class Latecomer:
    in_place = False

    def __init__(self) -> None:
        import latecomer
        self.world = latecomer.init()
        self.rank, self.ranks = self.world.rank, self.world.size

    def reduce(self, own: np.ndarray, result: np.ndarray, is_sum: bool) -> None:
        self.world.allreduce(own, op="sum" if is_sum else "max", out=result)


class Mpi:
    in_place = False

    def __init__(self) -> None:
        from mpi4py import MPI
        self.world, self.ops = MPI.COMM_WORLD, (MPI.MAX, MPI.SUM)
        self.rank, self.ranks = self.world.rank, self.world.size

    def reduce(self, own: np.ndarray, result: np.ndarray, is_sum: bool) -> None:
        self.world.Allreduce(own, result, self.ops[is_sum])


class Torch:
    in_place = True

    def __init__(self, backend: str) -> None:
        import latecomer.torch  # noqa: F401 (it adds the back end)
        import torch
        import torch.distributed as dist
        torch.set_num_threads(1)
        dist.init_process_group(backend)
        self.all_reduce, self.tensor = dist.all_reduce, torch.from_numpy
        self.ops = dist.ReduceOp.MAX, dist.ReduceOp.SUM
        self.rank, self.ranks = dist.get_rank(), dist.get_world_size()

    def reduce(self, own: np.ndarray, result: np.ndarray, is_sum: bool) -> None:
        if own is not result:
            result[:] = own
        self.all_reduce(self.tensor(result), self.ops[is_sum])


def play(job: Latecomer | Mpi | Torch, count: int, calls: int, pause_us: int, spread_us: int, seed: int) -> None:
    places, result, times = np.arange(count, dtype=np.float64), np.empty(count), np.zeros(2)
    own, expected = result if job.in_place else np.empty(count), np.empty(count)
    for call in range(seed, seed + calls):
        np.add(places, call + job.rank, out=own)
        due_us = float(times[1]) + pause_us + (job.rank + 1) * call * 7919 % spread_us
        while (arrival_us := time.monotonic_ns() / 1e3) < due_us:
            pass
        job.reduce(own, result, True)
        job.reduce(np.array([arrival_us, time.monotonic_ns() / 1e3]), times, False)
        np.add(places, call + (job.ranks - 1) / 2, out=expected)
        expected *= job.ranks
        if not np.array_equal(result, expected):
            sys.exit("a sum is wrong")
        if job.rank == 0:
            print(count, times[1] - times[0])


def main() -> None:
    name, _, backend = sys.argv[1].partition(":")
    job = Torch(backend) if backend else Mpi() if name == "mpi4py" else Latecomer()
    for first in range(2, len(sys.argv), 5):
        play(job, *map(int, sys.argv[first:first + 5]))


if __name__ == "__main__":
    main()

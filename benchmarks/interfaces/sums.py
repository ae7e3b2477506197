"""For run.py: sums.c in Python. The first argument is `latecomer`, `mpi4py` or `torch:BACKEND`."""

from __future__ import annotations

import os
import sys
import time

import numpy as np

BORDER, GHOSTS, ENERGY = np.empty(500), np.empty(500), np.empty(1)


class Latecomer:
    in_place = False

    def __init__(self) -> None:
        import latecomer
        self.world = latecomer.init()
        self.rank, self.ranks = self.world.rank, self.world.size

    def reduce(self, own: np.ndarray, result: np.ndarray, is_sum: bool) -> None:
        self.world.allreduce(own, op="sum" if is_sum else "max", out=result)

    def step(self, own: np.ndarray, result: np.ndarray) -> None:
        requests = (self.world.ihalo([((self.rank + 1) % self.ranks, BORDER)], [((self.rank - 1) % self.ranks, GHOSTS)]),
                    self.world.iallreduce(ENERGY, out=ENERGY), self.world.iallreduce(own, out=result))
        for request in reversed(requests):
            request.wait()


class Mpi:
    in_place = False

    def __init__(self) -> None:
        from mpi4py import MPI
        self.world, self.ops = MPI.COMM_WORLD, (MPI.MAX, MPI.SUM)
        self.same, self.wait_all = MPI.IN_PLACE, MPI.Request.Waitall
        self.rank, self.ranks = self.world.rank, self.world.size

    def reduce(self, own: np.ndarray, result: np.ndarray, is_sum: bool) -> None:
        self.world.Allreduce(own, result, self.ops[is_sum])

    def step(self, own: np.ndarray, result: np.ndarray) -> None:
        self.wait_all([self.world.Irecv(GHOSTS, (self.rank - 1) % self.ranks),
                       self.world.Isend(BORDER, (self.rank + 1) % self.ranks),
                       self.world.Iallreduce(self.same, ENERGY), self.world.Iallreduce(own, result)])


class Torch:
    in_place = True

    def __init__(self, backend: str) -> None:
        import latecomer.torch  # noqa: F401 (it adds the back end)
        import torch
        import torch.distributed as dist
        torch.set_num_threads(1)
        dist.init_process_group(backend)
        self.all_reduce, self.all_to_all, self.tensor = dist.all_reduce, dist.all_to_all_single, torch.from_numpy
        self.ops = dist.ReduceOp.MAX, dist.ReduceOp.SUM
        self.rank, self.ranks = dist.get_rank(), dist.get_world_size()

    def reduce(self, own: np.ndarray, result: np.ndarray, is_sum: bool) -> None:
        if own is not result:
            result[:] = own
        self.all_reduce(self.tensor(result), self.ops[is_sum])

    def step(self, own: np.ndarray, result: np.ndarray) -> None:
        """PyTorch has no halo but an all-to-all of mostly empty blocks."""
        sizes = [[len(BORDER) * (peer == (self.rank + way) % self.ranks) for peer in range(self.ranks)] for way in (-1, 1)]
        for work in (self.all_to_all(self.tensor(GHOSTS), self.tensor(BORDER), *sizes, async_op=True),
                     self.all_reduce(self.tensor(ENERGY), async_op=True),
                     self.all_reduce(self.tensor(result), async_op=True)):
            work.wait()


def play(job: Latecomer | Mpi | Torch, count: int, calls: int, pause_us: int, spread_us: int, seed: int) -> None:
    places, result, times = np.arange(count, dtype=np.float64), np.empty(count), np.zeros(2)
    own, expected = result if job.in_place else np.empty(count), np.empty(count)
    is_step = "WHOLE_STEP" in os.environ
    for call in range(seed, seed + calls):
        np.add(places, call + job.rank, out=own)
        BORDER[:], ENERGY[:] = call + job.rank, call
        due_us = float(times[1]) + pause_us + (job.rank + 1) * call * 7919 % spread_us
        while (arrival_us := time.monotonic_ns() / 1e3) < due_us:
            pass
        job.step(own, result) if is_step else job.reduce(own, result, True)
        job.reduce(np.array([arrival_us, time.monotonic_ns() / 1e3]), times, False)
        np.add(places, call + (job.ranks - 1) / 2, out=expected)
        expected *= job.ranks
        if not np.array_equal(result, expected):
            sys.exit("a sum is wrong")
        if is_step and (np.any(call + (job.rank - 1) % job.ranks != GHOSTS) or ENERGY[0] != job.ranks * call):
            sys.exit("a step is wrong")
        if job.rank == 0:
            print(count, times[1] - times[0])


def main() -> None:
    name, _, backend = sys.argv[1].partition(":")
    job = Torch(backend) if backend else Mpi() if name == "mpi4py" else Latecomer()
    for first in range(2, len(sys.argv), 5):
        play(job, *map(int, sys.argv[first:first + 5]))


if __name__ == "__main__":
    main()

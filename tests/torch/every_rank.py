"""Joins the job, and has what the tests of on_every_rank.py share."""

import unittest

import latecomer.torch  # noqa: F401 (it registers the back end)
import torch
import torch.distributed as dist

torch.set_num_threads(1)
dist.init_process_group("latecomer")
RANK, SIZE = dist.get_rank(), dist.get_world_size()
RANKS, LAST = range(SIZE), SIZE - 1
FLOATS = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
UNSIGNED = (torch.uint64, torch.uint32, torch.uint16)
INTEGERS = (torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8)
LENGTHS = (0, 3, 100_000)  # The last is long enough for a call for each block of a list.


def block(*key, length=50):
    """Small whole numbers, which add up exactly in any type."""
    random = torch.Generator().manual_seed(hash(key) % 2**32)
    return torch.randint(-3, 4, (length,), generator=random).float()


def start(group=None):
    return dist.all_reduce(torch.ones(1), group=group, async_op=True)


def in_turn(action):
    """Of two ranks, 1 acts only after 0, so no collective that 0 starts can end within `action`."""
    if RANK == 1:
        dist.recv(torch.ones(1), 0, tag=9)
    result = action()
    if RANK == 0:
        dist.send(torch.ones(1), 1, tag=9)
    return result


class Test(unittest.TestCase):
    def assert_same(self, actual, expected):
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)

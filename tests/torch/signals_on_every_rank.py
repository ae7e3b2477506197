"""Two ranks run this. A wait that a signal's handler has interrupted has finished nothing, whoever called it."""

import signal
import sys
import threading
import time
import traceback
import unittest
from datetime import timedelta
from functools import partial

import latecomer
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from every_rank import RANK, Test
from torch.distributed.optim import ZeroRedundancyOptimizer

WORLD = dist.group.WORLD


def interrupt(*_):
    raise KeyboardInterrupt


def is_blocked_in(call):
    """Whether the main thread stays at one place, within a line that has this text."""
    def stack():
        return traceback.extract_stack(sys._current_frames()[threading.main_thread().ident])

    before = stack()
    time.sleep(0.1)
    return any(call in frame.line for frame in before) and stack() == before


def with_a_signal(action, call, handler=interrupt):
    """Rank 0 gets one as its action waits in that call. Rank 1 acts only after that."""
    def send_signal():
        while not is_blocked_in(call):
            pass
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        time.sleep(0.25)
        dist.send(torch.ones(1), 1, tag=9)

    if RANK == 1:
        dist.recv(torch.ones(1), 0, tag=9)
        return action()
    signal.signal(signal.SIGUSR1, handler)
    threading.Thread(target=send_signal).start()
    return action()


class Functional(Test):
    CALLS = ((lambda own: functional.all_reduce(own, "sum", WORLD), [3]),
             (lambda own: functional.all_gather_single(own, 0, WORLD), [1, 2]))

    def test_a_later_wait_gives_the_result(self):
        def wait_again(start, read):
            result = start(torch.tensor([1.0 + RANK]))
            if RANK == 0:
                self.assertRaises(KeyboardInterrupt, read, result)
            return read(result).tolist()

        for start, expected in self.CALLS:
            for read in lambda result: result.wait(), lambda result: result + 0:
                self.assertEqual(with_a_signal(partial(wait_again, start, read), "wait_tensor(tensor)"), expected)

    def test_also_if_the_tensor_has_several_collectives(self):
        def sum_twice():
            for _ in range(2):
                torch.ops._c10d_functional.all_reduce_(own, "sum", WORLD.group_name)
            if RANK == 0:
                self.assertRaises(KeyboardInterrupt, functional.wait_tensor, own)
            return functional.wait_tensor(own).item()

        own = torch.ones(1)
        self.assertEqual(with_a_signal(sum_twice, "wait_tensor(tensor)"), 4)

    def test_so_does_a_wait_within_the_handler(self):
        def start_and_wait():
            started.append(functional.all_reduce(torch.ones(1), "sum", WORLD))
            started[0].wait()

        started, seen = [], []
        with_a_signal(start_and_wait, "wait_tensor(tensor)", lambda *_: seen.append(started[0].wait().item()))
        self.assertEqual(seen, [] if RANK else [2])

    def test_every_wait_for_one_that_has_failed_raises_until_the_tensor_has_another(self):
        torch.ops._c10d_functional.all_reduce_(own := torch.ones(1 + RANK), "sum", dist.new_group().group_name)
        for _ in range(2):
            self.assertRaisesRegex(latecomer.Error, "differ", functional.wait_tensor, own)
        torch.ops._c10d_functional.all_reduce_(own.fill_(1)[:1], "sum", WORLD.group_name)
        self.assertEqual(functional.wait_tensor(own)[0], 2)


class Messages(Test):
    def test_a_handler_gets_an_error_for_the_receive_that_it_has_interrupted(self):
        def wait_too(*_):
            self.assertRaisesRegex(latecomer.Error, "interrupted", work.wait, timedelta(seconds=30))
            seen.append(True)

        def transfer():
            return dist.send(own, 0) if RANK else work.wait()

        own, seen = torch.tensor(RANK), []
        work = None if RANK else dist.irecv(own, 1)
        with_a_signal(transfer, "work.wait()", wait_too)
        self.assertEqual((own, seen), (1, [] if RANK else [True]))


class PyTorchsOwn(Test):
    """It keeps no handle for the program to wait for, so the exception comes once the collectives have ended."""

    def interrupted(self, action):
        return action if RANK else lambda: self.assertRaises(KeyboardInterrupt, lambda: (action(), time.sleep(60)))

    def test_ddp_broadcasts_its_buffers(self):
        model = torch.nn.BatchNorm1d(1)
        parallel = torch.nn.parallel.DistributedDataParallel(model)
        model.running_mean.fill_(RANK)
        with_a_signal(self.interrupted(lambda: parallel._sync_module_buffers(1)), "dist._broadcast_coalesced(")
        self.assertEqual(model.running_mean, 1)

    def test_zero_broadcasts_all_its_parameters(self):
        weights = [torch.nn.Parameter(torch.zeros(200_000)) for _ in range(8)]
        optimizer = ZeroRedundancyOptimizer(weights, torch.optim.SGD, lr=1)
        for each in weights:
            each.grad = torch.ones_like(each)
        with_a_signal(self.interrupted(optimizer.step), "x.wait()")
        self.assertEqual([each[-1].item() for each in reversed(weights)], [-1] * 8)


if __name__ == "__main__":
    unittest.main(failfast=True, warnings="ignore")

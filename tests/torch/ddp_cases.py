"""DistributedDataParallel, for on_every_rank.py."""

import copy

import torch
import torch.distributed as dist
from every_rank import RANK, RANKS, SIZE, Test, block
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.nn.parallel import DistributedDataParallel


class DataParallel(Test):
    def network(self):
        torch.manual_seed(RANK)  # DDP starts by sending rank 0's weights and buffers.
        return nn.Sequential(nn.Linear(50, 300), nn.BatchNorm1d(300), nn.Linear(300, 300)).double()

    def gradients(self, model, rank):
        model.zero_grad()
        model(block(rank, length=200).view(4, 50).double()).square().sum().backward()
        return nn.utils.parameters_to_vector(each.grad for each in model.parameters())

    def test_gradients_are_the_average(self):
        for options in {}, {"find_unused_parameters": True}, {"gradient_as_bucket_view": True}:
            model = DistributedDataParallel(self.network(), bucket_cap_mb=0.1, **options)
            alone = copy.deepcopy(model.module)
            expected = sum(self.gradients(alone, rank) for rank in RANKS) / SIZE
            for _ in range(3):
                torch.testing.assert_close(self.gradients(model, RANK), expected)

    def test_parameters_that_some_ranks_leave_unused(self):
        for option in "find_unused_parameters", "static_graph":
            network = nn.Linear(3, 1)
            network.spare = nn.Parameter(torch.ones(1))
            if RANK == 0:
                network.register_forward_hook(lambda module, _, output: output + module.spare)
            model = DistributedDataParallel(network, **{option: True})
            for _ in range(3):
                model.zero_grad()
                model(torch.ones(3)).sum().backward()
                self.assert_same(network.spare.grad, torch.tensor([1 / SIZE]))

    def test_sparse_gradients(self):
        model = DistributedDataParallel(nn.Embedding(50, 3, sparse=True))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        expected = torch.zeros(50, 3)
        expected[:SIZE], expected[40] = 1 / SIZE, 2
        for _ in range(3):
            optimizer.zero_grad()
            model(torch.tensor([RANK, 40, 40])).sum().backward()
            torch.testing.assert_close(model.module.weight.grad.to_dense(), expected)
            optimizer.step()

    def test_hooks_that_wait_within_callbacks(self):
        power = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
        for state, hook in (None, default_hooks.fp16_compress_hook), (power, powerSGD_hook.powerSGD_hook):
            model = DistributedDataParallel(self.network())
            model.register_comm_hook(state, hook)
            for _ in range(3):
                own = self.gradients(model, RANK)
            first = own.clone()
            dist.broadcast(first, 0)
            self.assert_same(own, first)

    def test_ranks_with_less_data_can_join(self):
        model = DistributedDataParallel(self.network())
        with model.join():
            for _ in range(1 + RANK):
                self.gradients(model, RANK)

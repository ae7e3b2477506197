"""PyTorch's ways of dividing a model, against one process that trains it alone. Four ranks run this."""

import os
import sys
import unittest
from unittest import mock

import latecomer.torch  # noqa: F401
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import checkpoint, pipelining
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, parallel
from torch.nn.parallel import DistributedDataParallel

dist.init_process_group("cpu:latecomer")
RANK, SIZE, FOLDER = dist.get_rank(), dist.get_world_size(), sys.argv.pop()
BATCH = torch.randn(8, 6, generator=torch.Generator().manual_seed(1))


def network():
    torch.manual_seed(0)
    return nn.Sequential(*(nn.Sequential(nn.Linear(6, 6), nn.Tanh()) for _ in range(SIZE)))


def whole(tensors):
    return [each.full_tensor() if isinstance(each, DTensor) else each for each in tensors]


def gradients(model, rows=BATCH):
    model(rows).square().mean().backward()
    return whole(each.grad for each in model.parameters())


def sharded(model, mesh):
    for each in *model, model:
        fully_shard(each, mesh=mesh)
    return model


class Parallelism(unittest.TestCase):
    def assert_as_alone(self, model, rows):
        torch.testing.assert_close(gradients(model, rows), gradients(network()))

    def test_fsdp2_also_with_copies(self):
        for shape in (SIZE,), (2, 2):
            mesh = init_device_mesh("cpu", shape, mesh_dim_names=("copies", "shards")[-len(shape):])
            self.assert_as_alone(sharded(network(), mesh), BATCH.chunk(SIZE)[RANK])

    def test_tensor_parallel_layers_whose_output_is_gathered(self):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
        model = parallel.parallelize_module(network(), mesh["tensor"], {
            "2.0": parallel.ColwiseParallel(), "3.0": parallel.RowwiseParallel()})
        self.assert_as_alone(model, BATCH)
        model[3].pop(1)  # Its output is then still in flight.
        with torch.no_grad():
            dist.all_gather_single(outputs := torch.empty(8, 6), model(BATCH.chunk(2)[RANK // 2]), mesh.get_group("data"))
            torch.testing.assert_close(outputs.tanh(), network()(BATCH))

    def test_a_pipeline(self):
        stage = pipelining.PipelineStage(part := network()[RANK], RANK, SIZE, torch.device("cpu"))
        schedule = pipelining.Schedule1F1B(stage, 4, loss_fn=nn.functional.mse_loss)
        schedule.step(*[BATCH] * (RANK == 0), target=torch.zeros(8, 6) if RANK == SIZE - 1 else None)
        torch.testing.assert_close([each.grad for each in part.parameters()], gradients(network())[2 * RANK:][:2])

    def test_compiled_ddp(self):
        self.assert_as_alone(torch.compile(DistributedDataParallel(network()), backend="aot_eager"),
                             BATCH.chunk(SIZE)[RANK])

    def test_a_checkpoint_that_is_saved_in_the_background(self):
        mesh = init_device_mesh("cpu", (SIZE,))
        checkpoint.async_save(sharded(network(), mesh).state_dict(), checkpoint_id=FOLDER).result()
        state = {name: torch.zeros_like(each) for name, each in network().state_dict().items()}
        checkpoint.load(state, checkpoint_id=FOLDER)
        torch.testing.assert_close(state, dict(network().state_dict()), rtol=0, atol=0)

    def test_pytorchs_own_checks_can_wrap_a_group(self):
        with mock.patch.dict(os.environ, TORCH_DIST_NAN_CHECK="1", GLOO_SOCKET_IFNAME="lo"):
            dist.set_debug_level(dist.DebugLevel.DETAIL)
            group = dist.new_group()
            dist.set_debug_level(dist.DebugLevel.OFF)
        self.assert_as_alone(DistributedDataParallel(network(), process_group=group), BATCH.chunk(SIZE)[RANK])
        self.assertRaisesRegex(RuntimeError, "NaN", dist.all_reduce, torch.tensor(torch.nan), group=group)


if __name__ == "__main__":
    unittest.main(failfast=True, warnings="ignore")

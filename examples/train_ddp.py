"""Trains a small network on data that the ranks share out, with PyTorch's DistributedDataParallel.

It ends with the same weights, bit for bit, however the ranks are placed and whichever are late.
"""

import argparse
import hashlib
import random
import time

import torch
import torch.distributed as dist
from torch import nn

import latecomer.torch  # noqa: F401 (it adds the back end)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--backend", default="latecomer")
parser.add_argument("--steps", type=int, default=15)
parser.add_argument("--bucket-mb", type=float, default=25)
parser.add_argument("--late-ms", type=float, default=0, help="the most that a rank is late in a step")
options = parser.parse_args()

dist.init_process_group(options.backend)
torch.set_num_threads(1)  # A rank's own gradients depend on its number of threads.
torch.manual_seed(0)
network = nn.Sequential(nn.Linear(30, 512), nn.Tanh(), nn.Linear(512, 512), nn.Tanh(),
                        nn.Linear(512, 512), nn.Tanh(), nn.Linear(512, 1))
model = nn.parallel.DistributedDataParallel(network, bucket_cap_mb=options.bucket_mb)
optimizer = torch.optim.Adam(model.parameters())

torch.manual_seed(1 + dist.get_rank())
for step in range(options.steps):
    time.sleep(random.uniform(0, options.late_ms) / 1000)
    positions = torch.randn(16, 30)
    energies = positions.sin().sum(1, keepdim=True)
    optimizer.zero_grad()
    loss = nn.functional.mse_loss(model(positions), energies)
    loss.backward()
    optimizer.step()

weights = nn.utils.parameters_to_vector(model.parameters()).detach().numpy()
print(f"rank {dist.get_rank()}: loss {loss:.3f}, weights {hashlib.sha256(weights).hexdigest()[:16]}\n", end="")

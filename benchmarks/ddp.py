#!/usr/bin/env python3
"""Times a training step of PyTorch's DistributedDataParallel on Gloo and on Latecomer, in turn.

    export PYTHONPATH=build/python
    latecomer run -n 8 -- python3 benchmarks/ddp.py
    latecomer run -n 8 --emulate-nodes 4 -- python3 benchmarks/ddp.py --late-ms 50
    LATECOMER_JOB=ddp latecomer run -n 1 --node I --nodes 16 --rendezvous HEAD:PORT -- python3 benchmarks/ddp.py --interface eth0

The model has eight layers of 1,024 x 1,024 floats: 8.4 M parameters, and 34 MB of gradients. Each
rank computes on one thread, with new data in every step. A contender is BACKEND[:BUCKET_MB[:STREAMS]],
where STREAMS is the number of Gloo's connections between two ranks, each with its own threads. The
back end `none` does all that DDP does except communicate, and so shows the floor. It does not
wait for a late rank either.

After every run all ranks must have the same weights, and the same as after the first run as far as
rounding allows. Rank 0 prints a line of JSON for each run, and then a table.
"""

import argparse
import hashlib
import json
import os
import random
import statistics
import time

import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.debugging_hooks import noop_hook
from torch.nn.parallel import DistributedDataParallel
from torch.nn.utils import parameters_to_vector

import latecomer.torch  # noqa: F401 (it adds the back end)

WIDTH = 1024
LAYERS = 8
WARM_UP_STEPS = 3  # DDP rearranges its buckets in the second.


class Contender:
    def __init__(self, name, interface):
        backend, *numbers = name.split(":")
        self.name, self.communicates = name, backend != "none"
        self.bucket_mb = float(numbers[0]) if numbers else 25
        os.environ["GLOO_SOCKET_IFNAME"] = ",".join([interface] * (int(numbers[1]) if numbers[1:] else 1))
        self.group = dist.new_group(backend=backend if self.communicates else "gloo")
        self.steps_ms = []

    def new_model(self):
        torch.manual_seed(0)
        layers = [part for _ in range(LAYERS) for part in (torch.nn.Linear(WIDTH, WIDTH), torch.nn.Tanh())]
        model = DistributedDataParallel(torch.nn.Sequential(*layers), process_group=self.group,
                                        bucket_cap_mb=self.bucket_mb, gradient_as_bucket_view=True)
        if not self.communicates:
            model.register_comm_hook(None, noop_hook)
        return model


def train(model, options):
    """Returns the mean step in ms, for the slowest rank."""
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    data, lateness = torch.Generator().manual_seed(1 + dist.get_rank()), random.Random(0)
    for step in range(-WARM_UP_STEPS, options.steps):
        if step == 0:
            dist.barrier()
            start_s = time.perf_counter()
        if lateness.randrange(dist.get_world_size()) == dist.get_rank():
            time.sleep(options.late_ms / 1000)
        inputs, targets = torch.randn(2, options.batch, WIDTH, generator=data)
        optimizer.zero_grad(set_to_none=False)
        torch.nn.functional.mse_loss(model(inputs), targets).backward()
        optimizer.step()
    elapsed_s = torch.tensor(time.perf_counter() - start_s)
    dist.all_reduce(elapsed_s, dist.ReduceOp.MAX)
    return 1000 * elapsed_s.item() / options.steps


def checked_digest(change, first_change):
    digests = [None] * dist.get_world_size()
    dist.all_gather_object(digests, hashlib.sha256(change.numpy()).hexdigest()[:16])
    if len(set(digests)) > 1:
        raise SystemExit(f"the ranks' weights differ: {digests}")
    if not (change - first_change).norm() < 1e-3 * first_change.norm():
        raise SystemExit("the weights differ from the first run's")
    return digests[0]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("contenders", nargs="*", default=["gloo", "gloo:4:2", "latecomer", "latecomer:4", "none"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--batch", type=int, default=4, help="samples for each rank")
    parser.add_argument("--late-ms", type=float, default=0, help="of one rank, drawn anew in each step")
    parser.add_argument("--interface", default="lo")
    return parser.parse_args()


def main():
    options = parse_options()
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LATECOMER_INTERFACE"] = options.interface
    dist.init_process_group("gloo")
    say = print if dist.get_rank() == 0 else lambda *_, **__: None
    contenders = [Contender(name, options.interface) for name in options.contenders]
    first_change = None
    for contender in contenders * options.runs:
        model = contender.new_model()
        before = parameters_to_vector(model.parameters()).detach()
        contender.steps_ms.append(round(train(model, options), 1))
        record = {"contender": contender.name, "step_ms": contender.steps_ms[-1], "batch": options.batch,
                  "ranks": dist.get_world_size(), "late_ms": options.late_ms}
        if contender.communicates:
            change = parameters_to_vector(model.parameters()).detach() - before
            first_change = change if first_change is None else first_change
            record["weights"] = checked_digest(change, first_change)
        say(json.dumps(record), flush=True)
    for contender in contenders:
        say(f"{contender.name:16} {statistics.median(contender.steps_ms):7.1f} ms a step, of {contender.steps_ms}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times torch.distributed.all_reduce on Gloo and on Latecomer, in turn within one job.

    export PYTHONPATH=build/python
    latecomer run -n 8 -- python3 benchmarks/torch_sums.py
    latecomer run -n 8 --emulate-nodes 8 -- python3 benchmarks/torch_sums.py

Every call has new data, and its sum is checked. Rank 0 prints the median and the range of the rounds' medians.
"""

import argparse
import os
import statistics
import time

import latecomer.torch  # noqa: F401 (it adds the back end)
import torch
import torch.distributed as dist

# Each with its number of floats, whether it has `async_op`, and the calls in a round.
CASES = {"4 bytes": (1, False, 500), "4 bytes, async": (1, True, 500), "64 KiB": (1 << 14, False, 100),
         "25 MiB": (25 << 18, False, 5)}


def median_us(group: dist.ProcessGroup, count: int, is_async: bool, calls: int) -> float:
    rank, size = dist.get_rank(), dist.get_world_size()
    base = torch.randint(1000, [count], generator=torch.Generator().manual_seed(0)).float()
    own, times_ns = torch.empty(count), []
    for call in range(calls):
        torch.add(base, call + rank, out=own)
        if count > 1:  # Or the time to fill and check would count as waiting.
            dist.barrier(group)
        start_ns = time.perf_counter_ns()
        if work := dist.all_reduce(own, group=group, async_op=is_async):
            work.wait()
        times_ns.append(time.perf_counter_ns() - start_ns)
        if not torch.equal(own, (base + call) * size + sum(range(size))):
            raise SystemExit("a sum is wrong")
    return statistics.median(times_ns) / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("backends", nargs="*", default=["gloo", "latecomer"])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--interface", default="lo")
    options = parser.parse_args()
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LATECOMER_INTERFACE"] = options.interface
    dist.init_process_group("gloo")
    groups = [dist.new_group(backend=name) for name in options.backends]
    for title, case in CASES.items():
        rounds = [[median_us(group, *case) for group in groups] for _ in range(1 + options.rounds)][1:]
        if dist.get_rank() == 0:
            print(f"{title:15}", *(f"{name} {statistics.median(each):.0f} us ({min(each):.0f}-{max(each):.0f})"
                                   for name, each in zip(options.backends, zip(*rounds))), sep="  ", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times blocking allreduces of many sizes between nodes that are emulated on this machine.

    benchmarks/loopback.py --ranks 16 --nodes 2 4 8

All contenders use private buffers, and TCP over loopback between nodes. Each figure is the median
time in us from the last rank's arrival to the last return. A peer's is that of its best setting
for the size. Use a quiet machine with a core for each rank.
"""

import argparse
import json
import math
import os
import subprocess
from pathlib import Path

import contenders
from contenders import Contender


def field(peers):
    """As (contender, settings). The peers keep those of their algorithms that suit short vectors."""
    def algorithms(peer, *names):
        return peer, [each for each in peer.axes[0] if each.name in names]

    ours = Contender("Latecomer", ("latecomer", "bench", "--buffers", "private"))
    rivals = [algorithms(contenders.open_mpi(networked=True), "blocking", "blocking han, unsegmented"),
              algorithms(contenders.mpich(networked=True), "blocking")]
    return [(ours, [contenders.DEFAULT]), *(rivals if peers else [])]


def sweep(options, nodes, contender, setting):
    """By size. Empty if the run failed or a result was wrong."""
    command = [options.build / "bin/latecomer", "run", "-n", options.ranks, "--emulate-nodes", nodes,
               "--", options.build / "bin" / contender.program[0], *contender.program[1:],
               *setting.arguments, *(("--finalize-ms", 150) if contender.mpi else ()), "--sweep",
               "-b", options.begin, "-e", options.end, "-f", options.factor, "-n", options.steps,
               "-w", 100, "--late-us", options.late_us, "--json"]
    env = {**os.environ, **contenders.over_tcp("lo"), **setting.env}
    output = subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True).stdout
    summaries = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    if not summaries or summaries[-1]["wrong"] != 0:
        return {}
    return {row["bytes"]: row["p50_tail_us"] for row in summaries[-1]["rows"]}


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--nodes", type=int, nargs="+", default=[2, 4, 8])
    parser.add_argument("--begin", default="16")
    parser.add_argument("--end", default="1M")
    parser.add_argument("--factor", type=int, default=4)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--late-us", type=float, default=0)
    parser.add_argument("--no-peers", dest="peers", action="store_false")
    options = parser.parse_args()

    sizes = None
    for nodes in options.nodes:
        for contender, settings in field(options.peers):
            runs = [sweep(options, nodes, contender, setting) for setting in settings]
            if sizes is None:
                sizes = sorted(runs[0])
                print(f"{'nodes':>5} {'bytes':10}", *(f"{size:7}" for size in sizes))
            best = (min(run.get(size, math.inf) for run in runs) for size in sizes)
            print(f"{nodes:5} {contender.name:10}", *(f"{us:7.0f}" for us in best), flush=True)


if __name__ == "__main__":
    main()

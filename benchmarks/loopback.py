#!/usr/bin/env python3
"""Times blocking allreduces of many sizes between nodes that are emulated on this machine.

    benchmarks/loopback.py --ranks 16 --nodes 1 2 4 8 --out sizes.jsonl

All contenders use private buffers, and TCP over loopback between nodes. They take turns, round
after round. A run's figure is its median time in us from the last rank's arrival to the last return,
and the table has the median run's. A peer's is that of its best setting for the size. Use a quiet
machine with a core for each rank.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

import contenders
from contenders import Contender

# The settings that are each peer's best at some size, on one node and on several.
OPEN_MPI = {False: [["blocking"], ["blocking rabenseifner", "in place"], ["blocking sm"]],
            True: [["blocking"], ["blocking han, unsegmented"],
                   ["blocking rabenseifner", "in place", "large eager"], ["nonblocking rabenseifner"]]}
MPICH = {False: [["blocking"], ["blocking release_gather"]],
         True: [["blocking", "large segments"], ["blocking smp", "large segments"]]}


def field(options, nodes):
    """As (contender, settings)."""
    def tuned(peer, choices):
        known = {setting.name: setting for axis in peer.axes for setting in axis}
        return [(peer, [known[name] for name in (*names, "malloc keeps memory")]) for names in choices]

    ours = [(Contender("Latecomer", ("latecomer", "bench", "--buffers", "private")), [])]
    several = nodes > 1
    return ours + (tuned(contenders.open_mpi(several), OPEN_MPI[several])
                   + tuned(contenders.mpich(several), MPICH[several]) if options.peers else [])


def sweep(options, nodes, contender, settings):
    """By size. Empty if the run failed or a result was wrong."""
    command = [options.build / "bin/latecomer", "run", "-n", options.ranks, "--emulate-nodes", nodes,
               "--", options.build / "bin" / contender.program[0], *contender.program[1:],
               *(word for setting in settings for word in setting.arguments),
               *(("--finalize-ms", 150) if contender.mpi else ()), "--sweep",
               "-b", options.begin, "-e", options.end, "-f", options.factor, "-n", options.steps,
               "-w", options.warmup, "--late-us", options.late_us, "--json"]
    env = {**os.environ, **(contenders.over_tcp("lo") if nodes > 1 else {})}
    for setting in settings:
        env.update(setting.env)
    output = subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True).stdout
    summaries = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    if not summaries or summaries[-1]["wrong"] != 0:
        return {}
    return {row["bytes"]: round(row["p50_tail_us"], 2) for row in summaries[-1]["rows"]}


def compare(options, nodes):
    """Prints a line for each contender."""
    runs = defaultdict(lambda: defaultdict(list))
    for contender, settings in field(options, nodes) * options.repeats:
        times = sweep(options, nodes, contender, settings)
        runs[contender.name][contenders.describe(settings)].append(times)
        with open(options.out, "a") as out:
            print(json.dumps({"ranks": options.ranks, "nodes": nodes, "late_us": options.late_us,
                              "contender": contender.name, "settings": contenders.describe(settings),
                              "p50_tail_us": times}), file=out)
    sizes = sorted({size for by_settings in runs.values() for repeats in by_settings.values()
                    for times in repeats for size in times})
    print(f"{'nodes':>5} {'bytes':10}", *(f"{size:7}" for size in sizes))
    for name, by_settings in runs.items():
        best = (min(statistics.median(times.get(size, math.inf) for times in repeats)
                    for repeats in by_settings.values()) for size in sizes)
        print(f"{nodes:5} {name:10}", *(f"{us:7.1f}" for us in best), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 2, 4, 8])
    parser.add_argument("--begin", default="8")
    parser.add_argument("--end", default="256K")
    parser.add_argument("--factor", type=int, default=8)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--warmup", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--late-us", type=float, default=0)
    parser.add_argument("--no-peers", dest="peers", action="store_false")
    parser.add_argument("--out", type=Path, default=os.devnull, help="appends every run, as JSON")
    options = parser.parse_args()
    for nodes in options.nodes:
        compare(options, nodes)


if __name__ == "__main__":
    main()

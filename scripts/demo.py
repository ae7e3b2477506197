#!/usr/bin/env python3
"""Plays the MD step with a late rank on this machine, with Latecomer and with fixed schedules."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

NODES = 4
ROUNDS = 3
LATE_US = 10_000
SCHEDULES = {"Latecomer": [], "fixed grid": ["--baseline", "grid"],
             "fixed binomial tree": ["--baseline", "binomial"]}


def output_of(*argv):
    finished = subprocess.run(list(map(str, argv)), stdout=subprocess.PIPE, text=True, check=False)
    if finished.returncode != 0:
        sys.exit(f"{finished.stdout}{' '.join(map(str, argv))} failed")
    return finished.stdout


def print_table(runs):
    columns = {"mean step": "mean_step_us", "99th percentile": "p99_step_us",
               "after the last arrival": "mean_after_last_arrival_us"}
    print(f"\n{f'us, median of {ROUNDS} runs':<24}{'   '.join(columns)}   sums")
    for name, summaries in runs.items():
        cells = [f"{statistics.median(each[key] for each in summaries):>{len(title)},.0f}"
                 for title, key in columns.items()]
        sums = "rounded on the way" if any(each["inexact"] for each in summaries) else "exact"
        print(f"{name:<24}{'   '.join(cells)}   {sums}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parent.parent / "build/bin")
    parser.add_argument("--steps", type=int, default=60)
    options = parser.parse_args()
    latecomer = options.bin / "latecomer"
    cores = len(os.sched_getaffinity(0))
    ranks = NODES * (4 if cores >= 32 else 2)
    # Ranks that share a core take turns to write their inputs, which takes longer.
    compute_us = 700 * -(-ranks // cores)

    print(f"{ranks} ranks as {NODES} nodes on {cores} cores, over TCP. A step is {compute_us} us of "
          "compute, a halo exchange,\nan 8-byte sum and a 4 MiB sum. In each, a different rank is "
          f"{LATE_US:,} us late.", flush=True)
    runs = {name: [] for name in SCHEDULES}
    with tempfile.TemporaryDirectory() as workload:
        output_of(latecomer, "workload", "one-late", workload, "--ranks", ranks,
                  "--ranks-per-node", ranks // NODES, "--steps", options.steps,
                  "--compute-us", compute_us, "--late-us", LATE_US)
        for _ in range(ROUNDS):
            for name, flags in SCHEDULES.items():
                runs[name].append(json.loads(output_of(
                    latecomer, "run", "-n", ranks, "--emulate-nodes", NODES, "--",
                    latecomer, "bench", workload, "--json", *flags)))
    print_table(runs)
    print("\nResults were checked against MPFR. Here the processors are the limit; for links that "
          "are,\nsee docs/benchmarking.md.")


if __name__ == "__main__":
    main()

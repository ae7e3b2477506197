#!/usr/bin/env python3
"""Reproduces the failures of ordinary collectives in the simulator, beside the library's answer.

Every figure is modelled. Options that are not listed here go to `latecomer sim`.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
ARRIVAL_PATTERNS = 4


class Lab:
    def __init__(self, options, sim_options, scratch, pool):
        self.options = options
        self.sim_options = sim_options
        self.scratch = scratch
        self.pool = pool

    def latecomer(self, *argv):
        finished = subprocess.run([self.options.latecomer, *map(str, argv)], capture_output=True,
                                  text=True, check=False)
        if finished.returncode != 0:
            raise SystemExit(finished.stdout + finished.stderr)
        return finished.stdout

    def workload(self, name, *argv):
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        self.latecomer("workload", name, folder, "--ranks", self.options.ranks,
                       "--steps", self.options.steps, *argv)
        return folder

    def start(self, folder, *argv):
        """Returns a future of the summary."""
        return self.pool.submit(lambda: json.loads(self.latecomer(
            "sim", folder, "--machine", self.options.machine, "--json", *argv, *self.sim_options)))


def late_rank(lab):
    """A different rank is 400 us late in every step. What does that add?"""
    workloads = lab.workload("calm"), lab.workload("one-late")
    contenders = {
        "binomial, blocking": ["--baseline", "binomial", "--order", "blocking"],
        "binomial": ["--baseline", "binomial"],
        "grid": ["--baseline", "grid"],
        "latecomer, blocking": ["--order", "blocking"],
        "latecomer": [],
    }
    # Ranks start only the first step together. Later, one that left a tree early has time in hand.
    runs = {name: [lab.start(folder, *argv, *span)
                   for span in ([], ["--warmup", 0, "--steps", 1]) for folder in workloads]
            for name, argv in contenders.items()}
    rows = {}
    for name, futures in runs.items():
        calm, late, first_calm, first_late = (run.result()["mean_step_us"] for run in futures)
        rows[name] = {"calm_us": calm, "one_late_us": late, "added_us": late - calm,
                      "added_to_first_step_us": first_late - first_calm}
    return rows


def bits(lab):
    """The same inputs, with the ranks arriving in different orders. Is the result the same?"""
    workloads = []
    for seed in range(ARRIVAL_PATTERNS):
        workloads.append(lab.workload("calm"))
        shutil.copy(lab.workload("diffuse", "--seed", seed) / "late.csv", workloads[-1])
    runs = {name: [lab.start(folder, *argv) for folder in workloads]
            for name, argv in {"plain additions": ["--plain-sums"], "latecomer": []}.items()}
    rows = {}
    for name, futures in runs.items():
        summaries = [future.result() for future in futures]
        rows[name] = {
            "runs": len(summaries),
            "distinct_results": len({summary["digest"] for summary in summaries}),
            "exact_runs": sum(summary["inexact"] == 0 for summary in summaries),
            "mean_step_us": sum(summary["mean_step_us"] for summary in summaries) / len(summaries)}
    return rows


EXPERIMENTS = {"late rank": late_rank, "bits": bits}


def print_table(question, rows):
    columns = list(next(iter(rows.values())))
    print(f"{question}\n\n| | {' | '.join(columns)} |\n|---{'|---' * len(columns)}|")
    for name, row in rows.items():
        print(f"| {name} | {' | '.join(f'{value:,.0f}' for value in row.values())} |")
    print(flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--latecomer", default=ROOT / "build/bin/latecomer")
    parser.add_argument("--machine", default=ROOT / "machines/karsvik.toml")
    parser.add_argument("--ranks", type=int, default=8192)
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--json", action="store_true")
    options, sim_options = parser.parse_known_args()

    found = {}
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(os.cpu_count()) as pool:
        for name, experiment in EXPERIMENTS.items():
            found[name] = experiment(Lab(options, sim_options, scratch, pool))
            if not options.json:
                print_table(experiment.__doc__, found[name])
    if options.json:
        print(json.dumps(found))


if __name__ == "__main__":
    main()

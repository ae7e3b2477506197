#!/usr/bin/env python3
"""Reproduces the failures of ordinary collectives in the simulator, beside the library's answer.

Every figure is modelled. The subject is the schedules, so none pays for the code that runs it.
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
BASELINE_PIECES = ("16K", "32K", "128K")
UNPACED = ("--pacing", "off")  # As ordinary libraries are.


class Lab:
    def __init__(self, options, scratch, pool):
        self.options = options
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
            "sim", folder, "--machine", self.options.machine, "--json", "--threads", 1,
            "--engine-costs", "none", *argv)))


def tuned(baseline, *argv):
    """Variants of a baseline, of which the best counts. It learns nothing, so it warms up quickly."""
    return [["--baseline", baseline, "--piece-bytes", size, "--warmup", 1, *argv]
            for size in BASELINE_PIECES]


def late_rank(lab):
    """A different rank is 400 us late in every step. What does that add?"""
    workloads = lab.workload("calm"), lab.workload("one-late")
    contenders = {
        "binomial, blocking": tuned("binomial", "--order", "blocking", *UNPACED),
        "binomial": tuned("binomial", *UNPACED),
        "grid": tuned("grid") + tuned("grid", *UNPACED),
        "latecomer, blocking": [["--order", "blocking"]],
        "latecomer": [[]],
    }
    runs = {name: [[lab.start(folder, *argv) for argv in variants] for folder in workloads]
            for name, variants in contenders.items()}
    rows = {}
    for name, pair in runs.items():
        calm, late = (min(run.result()["mean_step_us"] for run in variants) for variants in pair)
        rows[name] = {"calm_us": calm, "one_late_us": late, "added_us": late - calm}
    return rows


def bits(lab):
    """The same inputs, with the ranks arriving in different orders. Is the result the same?"""
    workloads = []
    for seed in range(ARRIVAL_PATTERNS):
        workloads.append(lab.workload("calm"))
        shutil.copy(lab.workload("diffuse", "--seed", seed) / "late.csv", workloads[-1])
    runs = {name: [lab.start(folder, "--warmup", 0, *argv) for folder in workloads]
            for name, argv in {"plain additions": ["--plain-sums"], "latecomer": []}.items()}
    rows = {}
    for name, futures in runs.items():
        summaries = [future.result() for future in futures]
        rows[name] = {
            "runs": len(summaries),
            "distinct_results": len({summary["digest"] for summary in summaries}),
            "exact_runs": sum(summary["inexact"] == 0 for summary in summaries)}
    return rows


def pacing(lab):
    """Bursts of other traffic hit links at random. With one engine a node, what do the step and a bystander take?"""
    folder = lab.workload("karsvik")
    runs = {window: lab.start(folder, "--pacing", window, "--victim-us", 100, "--warmup", 2,
                              "--piece-bytes", "32K", "--row-nodes", 32, "--engines", 1)
            for window in ("off", "2M", "256K", "32K", "auto")}
    columns = "mean_step_us", "p99_victim_us"
    return {window: {column: run.result()[column] for column in columns}
            for window, run in runs.items()}


EXPERIMENTS = {"late rank": late_rank, "bits": bits, "pacing": pacing}


def print_table(question, rows):
    columns = list(next(iter(rows.values())))
    print(f"{question}\n\n| | {' | '.join(columns)} |\n|---{'|---' * len(columns)}|")
    for name, row in rows.items():
        print(f"| {name} | {' | '.join(f'{value:,.0f}' for value in row.values())} |")
    print(flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--latecomer", default=ROOT / "build/bin/latecomer")
    parser.add_argument("--machine", default=ROOT / "machines/karsvik.toml")
    parser.add_argument("--ranks", type=int, default=8192)
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()

    found = {}
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        for name, experiment in EXPERIMENTS.items():
            found[name] = experiment(Lab(options, scratch, pool))
            if not options.json:
                print_table(experiment.__doc__, found[name])
    if options.json:
        print(json.dumps(found))


if __name__ == "__main__":
    main()

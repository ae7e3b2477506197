#!/usr/bin/env python3
"""Measures what each optional mechanism is worth, by simulating many kinds of job without it.

    benchmarks/mechanisms.py > benchmarks/results/modelled-mechanisms.csv

A job is played again for each mechanism that it has used. The rows go to standard output, and the
job that misses each mechanism most goes to standard error. Mechanisms can cover for each other, so
try several together with `--disable a,b`. One seed can be 4% off, so a row is the mean of several.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).resolve().parent.parent
PUBLIC = ("calm", "one-late", "same-late", "node-late", "few-late", "diffuse", "bursts", "karsvik")
LOCAL = "--completion local -w 30"
TCP = "--ranks 256 --late-us 4000"

# A machine, the options of `latecomer workload`, and those of `latecomer sim`.
JOBS = [
    *(("karsvik", name, "") for name in PUBLIC),
    *(("karsvik", f"{name} --steps 40", "") for name in ("slow-link", "slow-links")),
    *(("karsvik", name, LOCAL) for name in ("karsvik", "same-late")),
    *(("karsvik", f"calm --data {kind}", "") for kind in ("wide", "sparse", "owned")),
    *(("karsvik", f"one-late --vector-bytes {size}", "") for size in (0, 8192, 65536)),
    *(("karsvik", name, "--buffers private") for name in ("calm", "karsvik")),
    ("karsvik", "karsvik", "--buffers private --order blocking"),
    *(("karsvik", f"{name} --ranks 8", "--buffers private") for name in ("calm", "one-late")),
    *(("tcp-100g", f"{name} {TCP}", "--buffers private") for name in ("calm", "one-late")),
    ("tcp-100g", "one-late --ranks 32 --late-us 4000", "--buffers private"),
    ("tcp-100g", f"same-late {TCP}", LOCAL),
    *(("tcp-100g", f"calm {TCP} --data {kind}", "") for kind in ("wide", "owned")),
    ("tcp-100g", f"calm {TCP} --ranks-per-node 1 --data sparse", ""),
    *(("tcp-100g", f"one-late {TCP} --vector-bytes {size}", "") for size in (0, 8192)),
    ("tcp-100g", f"one-late {TCP} --ranks-per-node 2 --halo-bytes 0 --vector-bytes 0", ""),
    ("capped-400m", "calm --ranks 32 --ranks-per-node 2", ""),
]


def simulate(arguments, job, disabled, seed):
    machine, workload, options = job
    for name, default in (("--ranks ", arguments.ranks), ("--steps ", arguments.steps)):
        workload += "" if name in workload else f" {name}{default}"
    call = lambda *words: subprocess.run([arguments.program, *words], capture_output=True, text=True,
                                         check=True).stdout
    with tempfile.TemporaryDirectory() as folder:
        call("workload", *workload.split(), folder, "--seed", str(seed))
        output = call("sim", folder, "--machine", ROOT / f"machines/{machine}.toml", "--json",
                      "--threads", "1", "--disable", disabled, *options.split())
    return json.loads(output.splitlines()[-1])


def used_in(runs):
    return sorted({key.removeprefix("uses_") for figures in runs for key, uses in figures.items()
                   if key.startswith("uses_") and uses})


def row_of(job, disabled, usual, without):
    lost_us = [slow["mean_step_us"] - fast["mean_step_us"] for fast, slow in zip(usual, without)]
    step_us, exposed_us = (mean(figures[key] for figures in usual) for key in ("mean_step_us", "exposed_us"))
    return {"disabled": disabled, "machine": job[0], "ranks": usual[0]["ranks"], "workload": job[1],
            "options": job[2], "mean_step_us": round(step_us, 1), "lost_us": round(mean(lost_us), 1),
            "least_lost_us": round(min(lost_us), 1), "most_lost_us": round(max(lost_us), 1),
            "percent_of_step": round(100 * mean(lost_us) / step_us, 1),
            "percent_of_exposed": round(100 * mean(lost_us) / exposed_us, 1)}


def measure(arguments):
    with ThreadPoolExecutor(arguments.jobs) as pool:
        def play(trials):
            runs = [[pool.submit(simulate, arguments, *trial, seed) for seed in arguments.seeds]
                    for trial in trials]
            return [[run.result() for run in seeds] for seeds in runs]

        usual = dict(zip(JOBS, play([(job, "") for job in JOBS])))
        trials = [(job, names) for job in JOBS for names in arguments.disable or used_in(usual[job])]
        return [row_of(job, names, usual[job], without) for (job, names), without in zip(trials, play(trials))]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--program", default=ROOT / "build/bin/latecomer")
    parser.add_argument("--ranks", type=int, default=2048, help="on Karsvik's machine")
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--seeds", type=int, nargs="+", default=[41, 42, 43])
    parser.add_argument("--disable", nargs="+", metavar="NAMES", help="each is one trial")
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count())
    rows = sorted(measure(parser.parse_args()), key=lambda row: (row["disabled"], -row["percent_of_step"]))
    writer = csv.DictWriter(sys.stdout, rows[0], lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    for row in {row["disabled"]: row for row in reversed(rows)}.values():
        print("{disabled}: {percent_of_step}% of the step, {percent_of_exposed}% of the exposed time, "
              "on {machine} with {workload} {options}".format(**row), file=sys.stderr)


if __name__ == "__main__":
    main()

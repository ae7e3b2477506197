#!/usr/bin/env python3
"""Predicts a plan of runs on many machines, and later holds them against it (docs/validation.md).

    predict.py simulate PLAN... --machine-file FILE --machines N --out PREDICTED
    predict.py compare PREDICTED RUNS...

The plans and the runs are those of benchmarks/machines.py. Only Latecomer and its fixed schedules
can be simulated. A run belongs to a prediction if it has the same case, contender, machines, workload
and settings, whatever its length.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "benchmarks"))

from campaign import plan  # noqa: E402
from verdict import Case, print_errors, print_verdict  # noqa: E402

# The simulator takes as options what the library reads from its environment.
OPTIONS = {"LATECOMER_PIECE_BYTES": "--piece-bytes", "LATECOMER_ROW_NODES": "--row-nodes",
           "LATECOMER_PACING": "--pacing"}
SIMULATED_KINDS = ("latecomer", "private", "fixed", "grid-agreed")
FIGURES = ("mean_step_us", "p50_step_us", "p99_step_us", "exposed_us", "wrong", "plan_piece_bytes",
           "plan_row_nodes", "node_messages")


def figures_of(command):
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return json.loads(output.splitlines()[-1])


def simulate_run(run, options):
    words = [word for word in run.program()[2:] if word != "{workload}"]
    del words[words.index("--check"):words.index("--check") + 2]
    words += [word for name, value in run.env().items() for word in (OPTIONS[name], value)]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([options.latecomer, "workload", *run.workload_options(), folder],
                       check=True, stdout=subprocess.DEVNULL)
        command = [options.latecomer, "sim", folder, *words, "--nodes", str(options.machines),
                   "--machine", options.machine_file, "--threads", "1"]
        draws = sorted((figures_of([*command, "--noise-seed", str(seed)])
                        for seed in range(options.draws)), key=lambda draw: draw["exposed_us"])
    figures = draws[len(draws) // 2]
    return {"case": run.case, "contender": run.contender, "machines": options.machines,
            "modelled": True, **{key: figures[key] for key in FIGURES},
            "draws_exposed_us": [round(draw["exposed_us"]) for draw in draws],
            "workload_options": " ".join(run.workload_options()), "env": run.env(),
            "command": " ".join(run.program()), "machine_file": options.machine_file.name}


def simulate(options):
    runs = [run for run in plan.runs(plan.read(options.plans, [*options.set, "repeats=1"]), options)
            if run.keys["kind"] in SIMULATED_KINDS and run.keys["build"] == "current"]
    with ThreadPoolExecutor(options.jobs) as pool, open(options.out, "a") as out:
        for record in pool.map(lambda run: simulate_run(run, options), runs):
            print(json.dumps(record), file=out, flush=True)
            print(record["case"], record["contender"], f"exposed {record['exposed_us'] / 1e3:.1f} ms,",
                  f"p99 step {record['p99_step_us'] / 1e3:.0f}", flush=True)


def read_records(*paths):
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def identity(record):
    return (record["machines"], record["case"], record["contender"], record["command"],
            record["env"], re.sub(r" --steps \d+", "", record["workload_options"]))


def compare(options):
    real = [run for run in read_records(*options.runs) if run.get("wrong") == 0]
    cases, p99_errors = [], []
    for predicted in read_records(options.predicted):
        runs = [run for run in real if identity(run) == identity(predicted)]
        if runs:
            cases.append(Case(f"{predicted['case']} on {predicted['machines']}", predicted["contender"],
                              [run["exposed_us"] for run in runs], predicted))
            p99_us = statistics.median(run["p99_step_us"] for run in runs)
            p99_errors.append(predicted["p99_step_us"] / p99_us - 1)
    if not cases:
        sys.exit("none of these runs was predicted")
    print_verdict(cases)
    print_errors("99th percentile", p99_errors)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    model = verbs.add_parser("simulate")
    model.set_defaults(verb=simulate, tune=None)
    model.add_argument("plans", nargs="+", type=Path)
    model.add_argument("--machine-file", type=Path, required=True)
    model.add_argument("--machines", type=int, required=True)
    model.add_argument("--out", type=Path, required=True, help="JSON lines are appended to it")
    model.add_argument("--set", action="append", default=[], help="a line of TOML for the plan")
    model.add_argument("--cases", nargs="+", help="only these")
    model.add_argument("--only", nargs="+", help="these contenders instead of each case's field")
    model.add_argument("--latecomer", type=Path, default=ROOT / "build/bin/latecomer")
    model.add_argument("--draws", type=int, default=3,
                       help="of the stalls, for each run; the median is the prediction [3]")
    model.add_argument("-j", "--jobs", type=int, default=1)
    judge = verbs.add_parser("compare")
    judge.set_defaults(verb=compare)
    judge.add_argument("predicted", type=Path)
    judge.add_argument("runs", nargs="+", type=Path)
    options = parser.parse_args()
    options.verb(options)


if __name__ == "__main__":
    main()

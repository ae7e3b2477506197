#!/usr/bin/env python3
"""Deals seeded faults to real jobs and checks their histories. See README.md."""

import argparse
import itertools
import json
import os
import shutil
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from check import Report
from scenarios import NEED_A_LAB, ON_REQUEST, SCENARIOS, make_plan
from trial import netlab, run_trial

SKIPPED = 77


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build", help="the build folder")
    parser.add_argument("--seed", type=int, default=1, help="of the first trial; the rest follow")
    parser.add_argument("--faults", type=int, default=0,
                        help="deal at least this many; by default, play each scenario once")
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, metavar="SCENARIO",
                        help=f"from: {', '.join(SCENARIOS)}")
    parser.add_argument("--no-lab", action="store_true",
                        help="use no namespaces, and so only signals, as when not root")
    # In one of CI's lanes, it plays as many as it would with two lanes to itself.
    cores = int(os.environ.get("LC_MACHINE_CORES", len(os.sched_getaffinity(0))))
    parser.add_argument("--parallel", type=int, default=max(2, cores // 5), help="jobs at once")
    parser.add_argument("--keep", action="store_true", help="also the histories that pass")
    parser.add_argument("--summary", type=Path, metavar="FILE", help="for figures by scenario")
    return parser.parse_args()


def make_plans(names, options, in_lab):
    plans, faults = [], 0
    for seed, name in enumerate(itertools.cycle(names), options.seed):
        if len(plans) >= len(names) and max(faults, len(plans) // 2) >= options.faults:
            return plans
        plans.append(make_plan(name, seed, in_lab))
        faults += len(plans[-1].actions)  # A trap may never be reached, so it is not counted on.


def print_outcome(plan, report, folder, options, in_lab):
    if not report.violations:
        worst = f", errors within {max(report.error_times_s):.2f} s" if report.error_times_s else ""
        worst += f", whole again within {max(report.times_lost_s):.2f} s" if report.times_lost_s else ""
        print(f"ok     {plan.name} {plan.seed}{worst}", flush=True)
        return
    print(f"FAILED {plan}")
    for promise, text in report.violations:
        print(f"  {promise}: {text}")
    for line in (folder / "job/output.txt").read_text(errors="replace").splitlines()[-10:]:
        print(f"  output: {line}")
    print(f"  conditions: {report.conditions}")
    print(f"  histories: {folder}\n  replay: {sys.argv[0]} --build {options.build}"
          f" --only {plan.name} --seed {plan.seed}{'' if in_lab else ' --no-lab'}", flush=True)


def run_all(plans, options, in_lab):
    """Returns a Report for each scenario."""
    reports = defaultdict(Report)
    root = Path(tempfile.mkdtemp(prefix="latecomer-faults-"))
    # Processes, so that checking one history cannot hold up the faults of another trial.
    with ProcessPoolExecutor(options.parallel) as pool:
        trials = {pool.submit(run_trial, plan, options.build.resolve(), root / str(plan.seed)): plan
                  for plan in plans}
        for trial in as_completed(trials):
            plan, report = trials[trial], trial.result()
            print_outcome(plan, report, root / str(plan.seed), options, in_lab)
            reports[plan.name].add(report)
            if not (report.violations or options.keep):
                shutil.rmtree(root / str(plan.seed))
    if any(root.iterdir()):
        print(f"Histories are in {root}")
    else:
        root.rmdir()
    return reports


def main():
    options = parse_options()
    obstacle = "--no-lab was given" if options.no_lab else netlab.why_unavailable()
    if obstacle:
        print(f"Skipping cuts, congestion and intruders: {obstacle}.")
    wanted = options.only or [name for name in SCENARIOS if name not in ON_REQUEST]
    names = [name for name in wanted if not (obstacle and name in NEED_A_LAB)]
    if not names:
        return SKIPPED
    began = time.monotonic()
    reports = run_all(make_plans(names, options, not obstacle), options, not obstacle)
    total = Report()
    for report in reports.values():
        total.add(report)
    summary = total.summary() | {"seconds": round(time.monotonic() - began)}
    print(json.dumps(summary))
    if options.summary:
        by_scenario = {name: reports[name].summary() for name in names}
        options.summary.write_text("".join(
            json.dumps({"scenario": name} | figures) + "\n"
            for name, figures in ({"all": summary} | by_scenario).items()))
    if total.violations:
        return 1
    return SKIPPED if obstacle and not options.no_lab else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Plays a plan of benchmark runs on many machines. See benchmarks/README.md.

Start it on every machine, with the same arguments but for --machine. Each starts only its own
ranks. Machine 0 prints a line for each run, and appends the whole record to --out.
"""

import argparse
import hashlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import contenders
from campaign import lammps, machine, plan, results, roll_call
from campaign.watch import Watch

# Beyond a run's own limit, for machines that are slow to start or to notice.
PATIENCE_S = 90
# What programs write to standard error when nothing is wrong.
CHATTER = (" s left", "note: ", "LATECOMER_SECRET is not set", "LATECOMER_JOB is not a setting")


class Campaign:
    def __init__(self, options, runs, scratch):
        self.options, self.runs, self.scratch = options, runs, scratch
        self.deadline = time.monotonic() + options.stop_after_s
        self.digest = hashlib.sha256(repr(runs).encode()).hexdigest()[:16]
        self.records = []

    def play(self):
        report, figures = None, None
        for index in range(len(self.runs) + 1):
            if not self.meet(index, report, figures):
                break
            report, figures = self.run(index)

    def meet(self, index, report, figures):
        """Hands in the report on the run before `index`, and says whether to go on."""
        options, token = self.options, f"{self.digest}/{index}"
        patience_s = PATIENCE_S + (self.runs[index - 1].keys["limit_s"] if index else 0)
        if options.machine != 0:
            return roll_call.answer((options.host, options.port), token, options.machine, report,
                                    patience_s)
        with roll_call.RollCall(options.port, token, options.machines) as call:
            reports = [report]
            try:
                reports = call.gather(report, patience_s)
            finally:  # A lost machine need not cost the figures that are already here.
                if index:
                    self.record(self.runs[index - 1], figures, reports)
            go_on = index < len(self.runs) and time.monotonic() < self.deadline
            if go_on:
                call.release()
        return go_on

    def build_of(self, run):
        return self.options.builds.resolve() / run.keys["build"]

    def write_workload(self, run, folder):
        """An older build may not know the workload, but can read its folder."""
        current = self.options.builds.resolve() / "current"
        writer = current if current.exists() else self.build_of(run)
        subprocess.run([writer / "bin/latecomer", "workload", *run.workload_options(), folder],
                       env=machine.environment(writer, self.options.interface),
                       stdout=subprocess.DEVNULL, check=True)

    def prepare(self, run):
        """Writes the run's input, and returns the program that reads it."""
        if run.keys["lammps"]:
            lammps.write_input(self.scratch / "input", **run.keys["lammps"])
            return [*lammps.COMMAND, self.scratch / "input"]
        workload = self.scratch / "workload"
        self.write_workload(run, workload)
        name, *words = (word.format(workload=workload, interface=self.options.interface)
                        for word in run.program())
        return [self.build_of(run) / "bin" / name, *words]

    def run(self, index):
        options, run = self.options, self.runs[index]
        build = self.build_of(run)
        env = {**machine.environment(build, options.interface),
               **contenders.over_tcp(options.interface),
               "LATECOMER_JOB": machine.job_name(f"{self.digest}/{index}"),
               # Never under the default, or a short limit would end a run in two ways at once.
               "LATECOMER_STARTUP_TIMEOUT": str(max(run.keys["limit_s"], 120)), **run.env()}
        command = [*machine.launcher(build, options, run.keys["ranks"], options.port + 1 + index),
                   *run.preloading(), *self.prepare(run)]
        if watch := options.watch and Watch(options.interface, self.scratch / f"phases-{index}"):
            command += watch.arguments
        with tempfile.TemporaryFile("w+", errors="replace") as output:
            report = machine.run_metered(command, run.keys["limit_s"], options.interface, env=env,
                                         stdout=output, stderr=output)
            output.seek(0)
            lines = output.read().splitlines()
        if watch:
            watch.finish(options.watch / f"{run.case}-{run.contender}-{self.digest[:4]}-{index}.json.xz",
                         machine=options.machine, keys=run.keys)
        if run.keys["lammps"]:
            figures = lammps.figures_in("\n".join(lines), **run.keys["lammps"])
            lines = [] if figures else lines[-12:]
        else:
            figures = next((json.loads(line) for line in lines if line.startswith('{"')), {})
        said = [line for line in lines if any(map(str.isalpha, line))
                and not line.startswith(('{"', "# ")) and not any(chatter in line for chatter in CHATTER)]
        if said and options.logs:
            with open(options.logs / "runs.log", "a") as log:
                print(f"== {run.case} {run.contender}", *said[:40], sep="\n", file=log)
        return {**report, "complaint": "".join(said[:1])[:200]}, figures

    def record(self, run, figures, reports):
        commit_file = self.build_of(run) / "commit"
        commit = commit_file.read_text().strip() if commit_file.exists() else None
        record = results.record_of(run, figures, reports, commit)
        if "energy" in record:
            record["wrong"] = results.energy_differs(record, self.records)
        record.update(machines=self.options.machines, tuning=bool(self.options.tune))
        self.records.append(record)
        with open(self.options.out, "a") as out:
            print(json.dumps(record), file=out)
        print(results.line_for(record), flush=True)

    def conclude(self):
        if len(self.records) < len(self.runs):
            print(f"stopped after {len(self.records)} of {len(self.runs)} runs")
        if self.options.tune:
            print(results.winners(self.runs, self.records), end="")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plans", nargs="+", type=Path, help="TOML files; later ones amend earlier")
    machine.add_options(parser)
    parser.add_argument("--out", type=Path, required=True, help="a file of JSON lines")
    parser.add_argument("--logs", type=Path, help="a folder for each machine's complaints")
    parser.add_argument("--watch", type=Path,
                        help="a folder for what this machine did, for where_time_goes.py; needs root")
    parser.add_argument("--cases", nargs="+", help="only these, in this order")
    parser.add_argument("--only", nargs="+", help="these contenders instead of each case's field")
    parser.add_argument("--tune", choices=("algorithm", "rest", "all"),
                        help="try every other setting of these axes, and print the best as a plan")
    parser.add_argument("--stop-after-s", type=float, default=float("inf"),
                        help="start no run after this long")
    parser.add_argument("--list", action="store_true", help="print the runs, and start none")
    return parser.parse_args()


def main():
    options = parse_options()
    try:
        runs = plan.runs(plan.read(options.plans, options.set), options)
    except plan.PlanError as error:
        sys.exit(f"in the plan: {error}" if options.machine == 0 else 1)
    if options.list:
        for run in runs:
            print(run.case, run.contender, f"({contenders.describe(run.settings)})",
                  *run.workload_options())
        return
    for name in {run.keys["build"] for run in runs}:
        if not (options.builds / name / "bin/latecomer").exists():
            sys.exit(f"there is no build '{name}' in {options.builds}" if options.machine == 0 else 1)
    machine.allow_many_files()
    with tempfile.TemporaryDirectory() as scratch:
        campaign = Campaign(options, runs, Path(scratch))
        try:
            campaign.play()
        except roll_call.Absent as error:
            sys.exit(str(error) if options.machine == 0 else 1)
        finally:
            if options.machine == 0:
                campaign.conclude()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Holds the simulator against real runs over shaped links (docs/validation.md).

    validate.py measure DIR    # as root, on a quiet machine: calibrates, then times every case
    validate.py predict DIR    # simulates the same cases from DIR/machine.toml, and compares

The simulator sees nothing of the real runs. Measuring into the same DIR again adds rounds.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "scripts"))

import shaped_lab  # noqa: E402
from verdict import Case, print_verdict  # noqa: E402

WORKLOADS = ("calm", "one-late", "node-late", "few-late", "diffuse", "bursts", "karsvik")
SCHEDULES = ("latecomer", "grid", "halving", "doubling", "binomial")
SETUP = ("nodes", "ranks_per_node", "mbit", "queue_kib", "mtu", "steps", "warmup")
# Times are stretched so that they last as many wire times as on the modelled machine. Then compute
# is cut, which only waits, and bursts are made frequent enough for a few nodes to meet some.
MODELLED_MBIT = 200_000
COMPUTE_US = 200
BURST_GAP_US = 2500
RUN_TIMEOUT_S = 300


class Cases:
    """The command lines of one setup, which differ between `bench` and `sim` in that word."""

    def __init__(self, latecomer, setup, scratch):
        self.latecomer = latecomer
        self.setup = setup
        self.scratch = Path(scratch)

    def folder(self, workload):
        setup, folder = self.setup, self.scratch / workload
        if not folder.exists():
            command = [self.latecomer, "workload", workload, folder, "--steps", setup["steps"],
                       "--ranks", setup["nodes"] * setup["ranks_per_node"],
                       "--ranks-per-node", setup["ranks_per_node"], "--compute-us", COMPUTE_US,
                       "--burst-gap-us", BURST_GAP_US,
                       "--time-scale", MODELLED_MBIT / setup["mbit"]]
            subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
        return folder

    def command(self, verb, workload, schedule):
        baseline = [] if schedule == "latecomer" else ["--baseline", schedule]
        return list(map(str, [self.latecomer, verb, self.folder(workload), *baseline, "--json",
                              "--warmup", self.setup["warmup"]]))


def run_in_lab(lab, cases, program):
    """Returns what the job printed. A wrong result ends this program, like any other failure."""
    with tempfile.TemporaryFile("w+") as out:
        code = lab.run_job(cases.setup["ranks_per_node"], program, cases.latecomer,
                           timeout_s=RUN_TIMEOUT_S, stdout=out)
        if code != 0:
            sys.exit(f"exit code {code} from {' '.join(map(str, program))}")
        out.seek(0)
        return out.read()


def measure(options, scratch):
    path, machine = options.folder / "measured.json", options.folder / "machine.toml"
    setup = {key: getattr(options, key) for key in SETUP}
    record = json.loads(path.read_text()) if path.exists() else {"setup": setup, "exposed_us": {}}
    if record["setup"] != setup:
        sys.exit(f"{path} holds another setup: {record['setup']}")
    options.folder.mkdir(parents=True, exist_ok=True)
    cases = Cases(options.latecomer, setup, scratch)
    with shaped_lab.build_lab(options) as lab:
        if not machine.exists():
            machine.write_text(run_in_lab(lab, cases, [cases.latecomer, "calibrate",
                                                       "--stall-seconds", options.stall_seconds]))
        for _, workload, schedule in itertools.product(range(options.rounds), options.workloads,
                                                       options.schedules):
            with lab.bursts(cases.folder(workload)):
                output = run_in_lab(lab, cases, cases.command("bench", workload, schedule))
            exposed_us = round(json.loads(output.splitlines()[-1])["exposed_us"])
            print(workload, schedule, exposed_us, file=sys.stderr)
            record["exposed_us"].setdefault(workload, {}).setdefault(schedule, []).append(exposed_us)
            path.write_text(json.dumps(record) + "\n")


def simulate(options, scratch):
    record = json.loads((options.folder / "measured.json").read_text())
    cases = Cases(options.latecomer, record["setup"], scratch)
    for workload, schedules in record["exposed_us"].items():
        for schedule, runs_us in schedules.items():
            output = subprocess.check_output([*cases.command("sim", workload, schedule), "--machine",
                                              options.folder / "machine.toml"], text=True)
            yield Case(workload, schedule, runs_us, json.loads(output.splitlines()[-1]))


def predict(options, scratch):
    print_verdict(list(simulate(options, scratch)))


def parse_options():
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("folder", type=Path, metavar="DIR")
    common.add_argument("--latecomer", type=Path, default=shaped_lab.DEFAULT_LAUNCHER,
                        help="[build/bin/latecomer]")
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    real = verbs.add_parser("measure", parents=[common])
    real.set_defaults(verb=measure)
    shaped_lab.add_link_options(real)
    real.add_argument("--steps", type=int, default=16, help="[16]")
    real.add_argument("--warmup", type=int, default=8, help="[8]")
    real.add_argument("--stall-seconds", default="5", help="of the calibration [5]")
    real.add_argument("--rounds", type=int, default=3, help="in which all cases take turns [3]")
    real.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    real.add_argument("--schedules", nargs="+", choices=SCHEDULES, default=SCHEDULES)
    verbs.add_parser("predict", parents=[common]).set_defaults(verb=predict)
    return parser.parse_args()


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory() as scratch:
        options.verb(options, scratch)


if __name__ == "__main__":
    main()

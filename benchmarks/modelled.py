#!/usr/bin/env python3
"""Makes the modelled figures of docs/performance.md.

    benchmarks/modelled.py run [SUITE...]     simulates into benchmarks/results/modelled-SUITE.csv (hours of CPU)
    benchmarks/modelled.py table [SUITE...]   prints the tables from those files

`run goals programs` gives the headline. `targets` and `steps` have more workloads, with local completion
and the fixed grid with our sums and commit. For a quick look, add `--ranks 1024 --results DIR`.
"""

import argparse
import csv
import itertools
import json
import os
import re
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).resolve().parent.parent
WORKLOADS = ("karsvik", "one-late", "same-late", "few-late", "node-late", "calm", "bursts", "diffuse",
             "slow-link", "slow-links")
CASES = {**{name: name for name in WORKLOADS},
         **{f"calm, {kind} data": f"calm --data {kind}" for kind in ("wide", "sparse", "owned")}}
# Steps differ from each other only where other traffic comes and goes.
STEPS = {"karsvik": 20}
# A step takes ten seconds to simulate, so only these get three seeds and a tuning of their own.
TARGETS = ("karsvik", "one-late", "calm")
CONGESTED = ("bursts", "slow-link", "slow-links")
SEEDS = (61401, 61402, 61403)
TUNING_SEED = 230
COLUMNS = ("case", "side", "seed", "workload", "options", "mean_step_us", "p50_step_us", "p99_step_us",
           "exposed_us", "floor_step_us", "p99_victim_us", "plan_piece_bytes", "plan_row_nodes", "wrong")
KIB = 1024
SCRIPTS = "--scripts short,long,halo"


def plan(piece_kib, row):
    return f"--piece-bytes {piece_kib * KIB} --row-nodes {row} --upper-radix {min(row, 8)}"


def grid(piece_kib, row):
    return f"--baseline grid {plan(piece_kib, row)}"


# In `rivals` these three are within 1% of each other, so each case plays them all and keeps its best.
BEST_FIXED = (grid(44, 8), grid(64, 8), f"--baseline halving --piece-bytes {64 * KIB}")


# A suite yields runs: a case, a side, a seed, and the options of `latecomer workload` and `latecomer sim`.

def rivals():
    """Tunes the fixed schedules, with and without exact sums and the commit, on a seed of their own."""
    shapes = [plan(32, 8), plan(32, 4), plan(64, 4), plan(64, 8), plan(44, 8),
              f"{plan(32, 4)} --pacing off"]
    sides = [*(("fixed", f"--baseline grid {shape}") for shape in shapes),
             ("fixed", f"--baseline halving --piece-bytes {64 * KIB}"),
             *(("grid-agreed", f"--baseline grid-agreed {shape}") for shape in shapes[:3])]
    for case, (side, options) in itertools.product(TARGETS, sides):
        yield case, side, TUNING_SEED, f"{case} --steps 3", f"-w 2 {options}"


def steps(tuned):
    """The library chooses its own plan; the others are the best of `rivals`."""
    for case in (case for case in WORKLOADS if case not in CONGESTED):
        workload = f"{case} --steps {STEPS.get(case, 6)}"
        for seed in SEEDS if case in TARGETS else SEEDS[:1]:
            yield case, "agreed", seed, workload, "-w 8"
            yield case, "local", seed, workload, f"--completion local -w {30 if case == 'same-late' else 8}"
            for side in ("fixed", "grid-agreed"):
                yield case, side, seed, workload, tuned[case if case in TARGETS else "one-late", side][0]["options"]


def targets():
    """The cases that have a goal."""
    runs = [(case, seed, f"{case} --steps {10 if case in STEPS else 4}", "")
            for case, seed in itertools.product(TARGETS, SEEDS)]
    others = [("slow-link", "slow-link", ""), ("slow-links", "slow-links", ""),
              ("karsvik, 7 GB/s a core", "karsvik", "core_copy_gbyte=7"),
              *((f"karsvik, nodes of {each}", f"karsvik --ranks-per-node {each}", f"ranks_per_node={each}")
                for each in (64, 128))]
    runs += [(case, SEEDS[0], f"{workload} --steps 10", machine) for case, workload, machine in others]
    for case, seed, workload, machine in runs:
        yield case, "library", seed, workload, f"-w 12 {machine}"
    for (case, seed, workload, machine), fixed in itertools.product(runs, BEST_FIXED):
        yield case, "fixed", seed, workload, f"-w 2 {fixed} {machine}"


def goals() -> Iterator[tuple[str, str, int, str, str]]:
    """The headline: by default, from scripts, and on the best plan of `targets`. A plan is learnt within seven steps."""
    cases = {"karsvik": ("karsvik --steps 10", ""),
             "karsvik, family 26": ("karsvik --steps 10", "--engine-costs machines/costs/engine-family-26.toml"),
             "karsvik, private buffers": ("karsvik --steps 10", "--buffers private"),
             "karsvik, nodes of 64": ("karsvik --ranks-per-node 64 --steps 10", "ranks_per_node=64"),
             "one-late": ("one-late --steps 4", ""), "calm": ("calm --steps 4", ""),
             "slow-link": ("slow-link --steps 10", "")}
    sides = {"library": "-w 12", "scripts": f"-w 8 {SCRIPTS}", "fixed": f"-w 2 {grid(64, 8)}"}
    for (case, (workload, options)), (side, own) in itertools.product(cases.items(), sides.items()):
        for seed in SEEDS if case == "karsvik" else SEEDS[:1]:
            yield case, side, seed, workload, f"{own} {options}"
    for side, options in (("library, with short scripts", "-w 12 --scripts short,halo"),
                          ("grid-agreed", f"-w 2 --baseline grid-agreed {plan(64, 8)}"),
                          ("scripted grid", f"-w 2 {SCRIPTS} {plan(32, 16)} --disable stepping-out")):
        yield "karsvik", side, SEEDS[0], "karsvik --steps 10", options
    for side, forced in (("library", plan(64, 8)), ("scripts", f"{SCRIPTS} {plan(32, 16)}")):
        yield "karsvik, 200 steps", side, SEEDS[0], "karsvik --steps 200", sides[side]
        for ranks in (8192, 65536):
            yield f"{ranks:,} ranks", side, SEEDS[0], f"karsvik --ranks {ranks} --steps 3", f"-w 2 {forced}"


def ideal() -> Iterator[tuple[str, str, int, str, str]]:
    """A rival that nobody has built: the fixed grid with plain sums, no checks, no commit and none of our code's costs."""
    for case, (piece_kib, row) in itertools.product(TARGETS, ((16, 16), (32, 8), (32, 4))):
        yield (case, "ideal", SEEDS[0], f"{case} --steps {10 if case in STEPS else 4}",
               f"-w 2 {grid(piece_kib, row)} --engines 1 --engine-costs none")


def congestion():
    """Long enough for many slow links to come and go."""
    yield "calm", "library", SEEDS[0], "calm --steps 10", ""
    for case in CONGESTED:
        yield case, "library", SEEDS[0], f"{case} --steps 200", ""


def programs():
    """The README's table: `karsvik` as each kind of program plays it. The rivals get the same calls and buffers."""
    kinds = {"unchanged": "--order blocking --buffers private", "nonblocking": "--buffers private",
             "MPI_Alloc_mem": "--buffers in-place", "ported": "--buffers shared"}
    workload, seed = "karsvik --steps 10", SEEDS[0]
    for case, calls in kinds.items():
        yield case, "library", seed, workload, f"-w 12 {calls}"
        for fixed in BEST_FIXED:
            yield case, "fixed", seed, workload, f"-w 2 {fixed} {calls}"
        yield case, "binomial", seed, workload, f"-w 2 --baseline binomial --piece-bytes {64 * KIB} {calls}"


def plans():
    """The library's own choice against forced plans."""
    shapes = [(24, 8), (32, 4), (32, 8), (44, 8), (64, 8)]
    for case, workload in CASES.items():
        yield case, "library", TUNING_SEED, f"{workload} --steps 12", ""
    for (case, workload), shape in itertools.product(CASES.items(), shapes):
        yield case, "forced", TUNING_SEED, f"{workload} --steps 12", f"{plan(*shape)}"


def variants():
    large = "one-late --ranks 65536 --steps 3"
    yield "one-late, 65,536 ranks", "library", SEEDS[0], large, f"-w 2 {plan(64, 4)}"
    yield "one-late, 65,536 ranks", "fixed", SEEDS[0], large, f"-w 2 {grid(64, 4)}"
    cases = [(f"one-late, {kind} data", f"one-late --data {kind}") for kind in ("wide", "cancelling", "sparse", "owned")]
    for case, workload in cases:
        yield case, "library", SEEDS[0], f"{workload} --steps 15", "-w 35"
        yield case, "fixed", SEEDS[0], f"{workload} --steps 15", f"-w 2 {grid(64, 4)}"
    for seed, (side, options) in itertools.product(SEEDS, (
            ("library", ""), ("fixed", "--baseline doubling"), ("binomial", "--baseline binomial"))):
        yield "8 bytes alone, one late", side, seed, "one-late --halo-bytes 0 --vector-bytes 0", options


def sizes():
    """One vector, with a rank late and no halo."""
    for size in (8, 256, 264, *(KIB << shift for shift in (0, 2, 4, 6, 8, 10, 12)), 4160 * KIB,
                 16384 * KIB, 65536 * KIB):
        operations = -(-size // (4096 * KIB))
        workload = f"one-late --halo-bytes 0 --vector-bytes {size} --steps {max(2, 8 // operations)}"
        case = f"{size:,} bytes"
        yield case, "library", SEEDS[0], workload, f"-w {max(4, 60 // operations)}"
        rivals = [grid(64, 4)]
        if size <= 1024 * KIB:
            rivals += [grid(8, 8), *(f"--baseline {name} --piece-bytes {piece * KIB}"
                                      for name in ("doubling", "halving") for piece in (4, 16))]
        for options in rivals:
            yield case, "fixed", SEEDS[0], workload, f"-w 1 {options}"


def short():
    """The same up to 256 KiB, with both kinds of completion."""
    for size in (8, 264, KIB, 3584, *(KIB << shift for shift in (2, 4, 6, 8))):
        workload = f"one-late --halo-bytes 0 --vector-bytes {size} --steps 8"
        case = f"{size:,} bytes"
        yield case, "agreed", SEEDS[0], workload, "-w 30"
        yield case, "local", SEEDS[0], workload, "-w 30 --completion local"
        for options in (grid(8, 8), grid(64, 4), *(f"--baseline {name} --piece-bytes {piece * KIB}"
                                                     for name in ("doubling", "halving") for piece in (4, 16))):
            yield case, "fixed", SEEDS[0], workload, f"-w 1 {options}"


def traces():
    """The recordings from LAMMPS, copied to 8,192 ranks."""
    for name, phase in itertools.product(("droplet", "ewald", "rigid"), ("", " --aligned")):
        case = name + phase.replace(" --", ", ")
        workload = f"workloads/lammps-{name} --ranks 8192 --ranks-per-node 8 --steps 30{phase}"
        yield case, "library", SEEDS[0], workload, "-w 50"
        for options in (grid(64, 4), grid(16, 8), *(f"--baseline {name} --piece-bytes {8 * KIB}"
                                                     for name in ("halving", "doubling"))):
            if name == "ewald" or "doubling" not in options:
                yield case, "fixed", SEEDS[0], workload, f"-w 2 {options}"


def pacing():
    """A second communicator's 8-byte allreduces as the victim. No setting but the window changes."""
    cases = {"200 Gb/s, bursts of 200 us": ("", ""),
             **{f"bursts of {us:,} us": (f"--burst-us {us}", "") for us in (50, 1000)},
             **{f"{gbit} Gb/s": ("", f"link_gbit={gbit}") for gbit in (100, 400)}}
    for (case, (bursts, link)), window in itertools.product(cases.items(), ("auto", "off", "512K", "128K")):
        yield (case, window, SEEDS[0], f"karsvik --steps 20 {bursts}",
               f"-w 3 {plan(64, 4)} --victim-us 100 --pacing {window} {link}")


SUITES = {suite.__name__: suite for suite in (goals, rivals, targets, ideal, steps, programs, congestion, plans, variants, sizes, short, traces, pacing)}


def results_of(arguments, suite):
    return arguments.results / f"modelled-{suite}.csv"


def read(arguments, suite):
    with open(results_of(arguments, suite)) as file:
        return list(csv.DictReader(file))


def simulate(arguments, case, side, seed, workload, options):
    """A word KEY=VALUE among the options changes that figure of the machine."""
    machine = (ROOT / "machines/karsvik.toml").read_text().splitlines()
    for key, value in (word.split("=") for word in options.split() if "=" in word):
        machine = [f"{key} = {value}" if line.startswith(key) else line for line in machine]
    if arguments.ranks:
        workload = re.sub(r" --ranks \d+", "", workload) + f" --ranks {arguments.ranks}"
    call = lambda *words: subprocess.run([arguments.program, *words], cwd=ROOT, capture_output=True,
                                         text=True, check=True).stdout
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "machine.toml").write_text("\n".join(machine))
        call("workload", *workload.split(), folder, "--seed", str(seed))
        output = call("sim", folder, "--machine", f"{folder}/machine.toml", "--json",
                      *(word for word in options.split() if "=" not in word))
    figures = {key: round(value, 1) if isinstance(value, float) else value
               for key, value in json.loads(output.splitlines()[-1]).items()}
    if figures["wrong"]:
        raise SystemExit(f"wrong results from {workload} with {options}")
    return {**figures, "case": case, "side": side, "seed": seed, "workload": workload.strip(),
            "options": options.strip()}


def runs_of(arguments, suite):
    needs_rivals = suite == "steps"
    return SUITES[suite](best_by_case(read(arguments, "rivals"))) if needs_rivals else SUITES[suite]()


def run(arguments):
    arguments.results.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for suite in arguments.suites:
            rows = list(pool.map(lambda one: simulate(arguments, *one), runs_of(arguments, suite)))
            with open(results_of(arguments, suite), "w", newline="") as file:
                writer = csv.DictWriter(file, COLUMNS, extrasaction="ignore", lineterminator="\n")
                writer.writeheader()
                writer.writerows(rows)
    table(arguments)


def best_by_case(rows):
    """For each case and side, the rows (one a seed) of the options with the lowest mean."""
    groups = defaultdict(lambda: defaultdict(list))
    for row in rows:
        groups[row["case"], row["side"]][row["options"]].append(row)
    return {key: min(options.values(), key=lambda rows: average(rows, "mean_step_us"))
            for key, options in groups.items()}


def average(rows, column):
    return mean(float(row[column]) for row in rows)


def table(arguments):
    for suite in arguments.suites:
        best = best_by_case(read(arguments, suite))
        cases, sides = (dict.fromkeys(names) for names in zip(*best))
        columns = {"goals": ("mean_step_us", "p99_step_us"),
                   "steps": ("mean_step_us", "p99_step_us"), "programs": ("mean_step_us",),
                   "targets": ("mean_step_us", "p99_step_us"), "congestion": ("mean_step_us",),
                   "variants": ("mean_step_us",), "ideal": ("mean_step_us",),
                   "pacing": ("mean_step_us", "p99_victim_us")}.get(suite, ("exposed_us",))
        listed = lambda rows, column: ", ".join(f"{float(row[column]):,.0f}" for row in rows)
        print(f"\n| {' / '.join(columns)} | {' | '.join(sides)} |\n|---|" + "--:|" * len(sides))
        for case in cases:
            cells = (" / ".join(listed(best.get((case, side), ()), column) for column in columns)
                     for side in sides)
            print(f"| {case} | {' | '.join(cells)} |")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=("run", "table"))
    parser.add_argument("suites", nargs="*", default=list(SUITES), metavar="SUITE", help=", ".join(SUITES))
    parser.add_argument("--program", default=ROOT / "build/bin/latecomer")
    parser.add_argument("--results", type=Path, default=ROOT / "benchmarks/results", help="the folder of the rows")
    parser.add_argument("--ranks", type=int, help="in place of each workload's own")
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count())
    parsed = parser.parse_args()
    globals()[parsed.action](parsed)

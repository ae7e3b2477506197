#!/usr/bin/python3
"""Makes the modelled figures of docs/performance.md.

    benchmarks/modelled.py run       simulates every case into docs/results/modelled.csv (hours of CPU)
    benchmarks/modelled.py table     prints the tables from that file
    benchmarks/modelled.py chart     draws docs/modelled.svg from it (needs Matplotlib)
"""

import argparse
import csv
import io
import os
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "docs/results/modelled.csv"
WORKLOADS = ("karsvik", "one-late", "few-late", "node-late", "calm", "bursts", "diffuse")
SEEDS = (21, 22)
COLUMNS = ("case", "side", "seed", "options", "mean_step_us", "p50_step_us", "p99_step_us",
           "exposed_us", "floor_step_us", "wrong")

# What the fixed schedules are tuned over. They choose nothing online, so few steps suffice.
GRID = "--algorithm grid --piece-bytes 16K --row-nodes"
FIXED = (f"{GRID} 16", f"{GRID} 32", "--algorithm halving --piece-bytes 16K")
SMALL = "one-late --halo-bytes 0 --vector-bytes 0"
VARIANTS = {
    "karsvik, blocking calls and private buffers": "karsvik --order blocking --buffers private",
    **{f"one-late, {kind} data": f"one-late --data {kind}" for kind in ("wide", "cancelling", "sparse")},
}


def runs():
    """Each is a case, a side, a seed, and the options of `latecomer sweep`. The longest come first."""
    for name in WORKLOADS:
        for seed in SEEDS:
            yield name, "library", seed, f"{name} --steps {200 if name == 'karsvik' else 100}"
    large = "one-late --ranks 65536 --piece-bytes 16K --row-nodes 16 --steps 3 -w 2"
    yield "one-late, 65,536 ranks", "library", SEEDS[0], large
    yield "one-late, 65,536 ranks", "fixed", SEEDS[0], f"{large} --algorithm grid"
    for case, options in VARIANTS.items():
        yield case, "library", SEEDS[0], f"{options} --steps 20 -w 40"
        yield case, "fixed", SEEDS[0], f"{options} --steps 12 -w 1 {FIXED[0]}"
    for name in WORKLOADS:
        for seed in SEEDS:
            for fixed in FIXED[:3 if seed == SEEDS[0] else 2]:
                yield name, "fixed", seed, f"{name} --steps 15 -w 1 {fixed}"
    for seed in SEEDS:
        yield "8 bytes alone, one late", "library", seed, f"{SMALL} --steps 200"
        yield "8 bytes alone, one late", "fixed", seed, f"{SMALL} --steps 200 --algorithm doubling"
        yield "8 bytes alone, one late", "binomial", seed, f"{SMALL} --steps 200 --algorithm binomial"


def simulate(program, case, side, seed, options):
    command = [program, "sweep", *options.split(), "--seed", str(seed),
               "--machine", ROOT / "machines/karsvik.toml"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    row = next(csv.DictReader(io.StringIO(output)))
    return {**row, "case": case, "side": side, "seed": seed, "options": options}


def run(arguments):
    RESULTS.parent.mkdir(exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool, open(RESULTS, "w", newline="") as file:
        writer = csv.DictWriter(file, COLUMNS, extrasaction="ignore", lineterminator="\n")
        writer.writeheader()
        writer.writerows(pool.map(lambda one: simulate(arguments.program, *one), runs()))


def best_by_case():
    """For each case and side, the rows (one a seed) of the options with the lowest mean."""
    groups = defaultdict(lambda: defaultdict(list))
    with open(RESULTS) as file:
        for row in csv.DictReader(file):
            groups[row["case"], row["side"]][row["options"]].append(row)
    return {key: min(options.values(), key=lambda rows: average(rows, "mean_step_us"))
            for key, options in groups.items()}


def average(rows, column):
    return mean(float(row[column]) for row in rows)


def table(_):
    best = best_by_case()
    listed = lambda rows, column: ", ".join(f"{float(row[column]):,.0f}" for row in rows)
    print("| workload | mean step | median | p99 | best fixed | lead | floor |\n|---|" + "--:|" * 6)
    for (case, side), ours in best.items():
        if side != "library":
            continue
        fixed = best[case, "fixed"]
        lead = average(fixed, "mean_step_us") - average(ours, "mean_step_us")
        print(f"| {case} | {listed(ours, 'mean_step_us')} | {listed(ours, 'p50_step_us')} "
              f"| {listed(ours, 'p99_step_us')} | {listed(fixed, 'mean_step_us')} | {lead:+.0f} "
              f"| {average(ours, 'floor_step_us'):,.0f} |")


def chart(_):
    from matplotlib import pyplot, rcParams
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": ""})
    best = best_by_case()
    figure, axes = pyplot.subplots(figsize=(7.5, 2.8), layout="constrained")
    sides = (("library", "Latecomer: exact, agreed", "#1f6fb2"),
             ("fixed", "best fixed schedule: rounded, no agreement", "#b5b5b5"))
    for index, (side, label, colour) in enumerate(sides):
        values = [average(best[name, side], "exposed_us") for name in WORKLOADS]
        places = [place + 0.4 * index - 0.2 for place in range(len(WORKLOADS))]
        axes.bar_label(axes.bar(places, values, 0.4, label=label, color=colour), fmt="%.0f", size=8)
    axes.set_xticks(range(len(WORKLOADS)), WORKLOADS)
    axes.set(ylabel="us a step beyond compute\nand lateness (less is better)",
             title="Modelled: 8,192 ranks, 200 Gb/s, halo + 8 bytes + 4 MiB")
    axes.margins(y=0.3)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(ncols=2, frameon=False, loc="upper left", fontsize=9)
    figure.savefig(ROOT / "docs/modelled.svg", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=("run", "table", "chart"))
    parser.add_argument("--program", default=ROOT / "build/bin/latecomer")
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count())
    parsed = parser.parse_args()
    globals()[parsed.action](parsed)

#!/usr/bin/python3
"""Makes the modelled curve of journal/earlier-figures.md: one rank late, eight ranks a node, ever more nodes.

    benchmarks/scaling.py run [MACHINE...]   simulates into benchmarks/results/scaling.csv (hours of CPU, 10 GB a job)
    benchmarks/scaling.py table              prints the table from that file
    benchmarks/scaling.py chart              draws benchmarks/results/scaling.svg from it (needs Matplotlib)
"""

import argparse
import csv
import io
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "benchmarks/results/scaling.csv"
COLUMNS = ("machine", "ranks", "algorithm", "options", "mean_step_us", "exposed_us", "wrong")
SIDES = {"latecomer": ("Latecomer: exact, agreed", "#1f6fb2"),
         "grid": ("fixed grid: rounded, no agreement", "#8a8a8a")}
# The plans are forced, to ones that do well on smaller jobs: a search would take most of the time.
MACHINES = {
    "karsvik": {"title": "Karsvik, 200 Gb/s", "file": "machines/karsvik.toml", "most_ranks": 262144,
                "options": "--piece-bytes 16K --row-nodes 16 --steps 3 -w 2"},
    "one-core": {"title": "One-core virtual machines, tunnelled TCP", "most_ranks": 65536,
                 "file": "benchmarks/validation/results/one-core/all-256.toml",
                 "options": "--piece-bytes 128K --row-nodes 32 --steps 10 -w 6 --compute-us 15000 "
                            "--late-us 96000"},
}
FEWEST_RANKS = 2048


def sizes(machine):
    return [FEWEST_RANKS << doublings
            for doublings in range((MACHINES[machine]["most_ranks"] // FEWEST_RANKS).bit_length())]


def simulate(program, machine, ranks, algorithm):
    options = MACHINES[machine]["options"]
    output = subprocess.check_output(
        [program, "sweep", "one-late", "--seed", "21", "--ranks", str(ranks), "--algorithm", algorithm,
         "--machine", ROOT / MACHINES[machine]["file"], *options.split()], text=True)
    return {**next(csv.DictReader(io.StringIO(output))), "machine": machine, "ranks": ranks,
            "algorithm": algorithm, "options": options}


def read_rows():
    return list(csv.DictReader(io.StringIO(RESULTS.read_text()))) if RESULTS.exists() else []


def run(arguments):
    machines = arguments.machines or MACHINES
    runs = [(machine, ranks, side) for machine in machines for ranks in sizes(machine) for side in SIDES]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        longest_first = sorted(runs, key=lambda one: -one[1])
        rows = list(pool.map(lambda one: simulate(arguments.program, *one), longest_first))
    rows += [row for row in read_rows() if row["machine"] not in machines]
    with open(RESULTS, "w", newline="") as file:
        writer = csv.DictWriter(file, COLUMNS, extrasaction="ignore", lineterminator="\n")
        writer.writeheader()
        writer.writerows(sorted(rows, key=lambda row: (row["machine"], int(row["ranks"]))))


def exposed_ms(machine, side):
    return {int(row["ranks"]): float(row["exposed_us"]) / 1e3 for row in read_rows()
            if (row["machine"], row["algorithm"]) == (machine, side)}


def table(_):
    all_sizes = max(map(sizes, MACHINES))
    print("| ranks |", *(f"{ranks:,} |" for ranks in all_sizes), "\n|---|" + "--:|" * len(all_sizes))
    for machine in MACHINES:
        for side in SIDES:
            times = exposed_ms(machine, side)
            print(f"| {machine}, {side} |",
                  *(f"{times[ranks]:.{3 if times[ranks] < 1 else 0}f} |" if ranks in times else "|" for ranks in all_sizes))


def chart(_):
    from matplotlib import pyplot, rcParams
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": ""})
    figure, panels = pyplot.subplots(ncols=len(MACHINES), figsize=(8.5, 3), layout="constrained")
    figure.suptitle("Modelled: one rank late, 8 ranks a node, halo + 8 bytes + 4 MiB")
    for axes, (machine, about) in zip(panels, MACHINES.items()):
        for side, (label, colour) in SIDES.items():
            axes.plot(*zip(*exposed_ms(machine, side).items()), "o-", label=label, color=colour)
        axes.set_xscale("log", base=2)
        axes.set_xticks(sizes(machine), [f"{ranks >> 10}K" for ranks in sizes(machine)])
        axes.set(xlabel="ranks", ylabel="exposed ms (less is better)", ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.set_title(about["title"], size=10)
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].legend(frameon=False, loc="lower left", fontsize=9)
    figure.savefig(ROOT / "benchmarks/results/scaling.svg", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=("run", "table", "chart"))
    parser.add_argument("machines", nargs="*", metavar="MACHINE", help=f"of {', '.join(MACHINES)}")
    parser.add_argument("--program", default=ROOT / "build/bin/latecomer")
    parser.add_argument("-j", "--jobs", type=int, default=min(4, os.cpu_count()))
    parsed = parser.parse_args()
    globals()[parsed.action](parsed)

#!/usr/bin/env python3
"""Tables and a chart from the records of machines.py and check_machines.py.

    benchmarks/measured.py speed docs/results/machines/*.jsonl
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from pathlib import Path

from campaign.results import exposed_us

NAMES = {"latecomer": "Latecomer", "fixed": "our fixed schedule", "grid-agreed": "our fixed grid, agreed",
         "baseline": "the baseline commit",
         "openmpi": "Open MPI", "mpich": "MPICH", "gloo": "Gloo"}
PEERS = ("openmpi", "mpich", "gloo")
COLOURS = {"latecomer": "#1f6fb2", "fixed": "#8a8a8a", "openmpi": "#d1701c", "mpich": "#3f9a55",
           "gloo": "#9a5fb0"}


def by_case(records):
    """The runs of each contender, in each case at each size. Tuning's trials are left out."""
    cases = defaultdict(lambda: defaultdict(list))
    for record in records:
        if "contender" in record and not record["tuning"]:
            cases[record["machines"], record["case"]][record["contender"]].append(record)
    return dict(sorted(cases.items()))


def median_ms(runs):
    """Of the runs that succeeded: a peer's crash is reported, but is no gain of ours."""
    times = [exposed_us(run) / 1e3 for run in runs if math.isfinite(exposed_us(run))]
    return statistics.median(times) if times else math.inf


def every_run(runs):
    return ", ".join(f"{us / 1e3:,.0f}" if math.isfinite(us) else "failed"
                     for us in sorted(map(exposed_us, runs)))


def print_table(header, rows):
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")


def speed(records, _):
    cases = by_case(records)
    present = {name for field in cases.values() for name in field}
    columns = sorted(present, key=lambda name: ([*NAMES, name].index(name), name))

    def lead(field, rivals):
        ratio = (min(median_ms(field.get(name, [])) for name in rivals)
                 / median_ms(field.get("latecomer", [])))
        return f"{ratio:.2f}" if 0 < ratio < math.inf else ""

    print_table(["machines", "case", *(NAMES.get(name, name) for name in columns),
                 "best peer / ours", "fixed / ours"],
                ([f"{machines:,}", case, *(every_run(field.get(name, [])) for name in columns),
                  lead(field, PEERS), lead(field, ["fixed"])]
                 for (machines, case), field in cases.items()))


def costs(records, _):
    def worst(runs, figure, digits):
        values = [value for value in map(figure, runs) if value is not None]
        return f"{max(values):,.{digits}f}" if values else ""

    figures = {"p99 step, ms": (lambda run: run["p99_step_us"] / 1e3, 0),
               "ranks' CPU a step, ms": (lambda run: 1e3 * run["node_cpu_s"] / run["steps"], 0),
               "ranks' MiB": (lambda run: run["node_peak_mib"], 0),
               "TCP sockets": (lambda run: run.get("machine_tcp_sockets", {}).get("max"), 0),
               "start-up, s": (lambda run: run.get("startup_s"), 1)}
    print_table(["machines", "case", "", *figures],
                ([f"{machines:,}", case, NAMES.get(name, name),
                  *(worst([run for run in runs if "wrong" in run], *each)
                    for each in figures.values())]
                 for (machines, case), field in by_case(records).items()
                 for name, runs in field.items()))


def faults(records, _):
    """For each fault and size: the median and the longest time to the error, over all jobs."""
    jobs = [record for record in records if record.get("faults")]
    sizes = sorted({(job["machines"], job["ranks"]) for job in jobs})
    cells = defaultdict(lambda: defaultdict(list))
    for job in jobs:
        for fault in job["faults"]:
            times = fault["time_to_error_s"]
            cells[fault["name"].replace("-", " ")][job["machines"], job["ranks"]].append(
                f"{times['p50']:.2f} / {times['max']:.2f}" if times else "no error")
    for job in jobs:
        cells["violations"][job["machines"], job["ranks"]].append(str(job["violations"]))
    print_table(["", *(f"{ranks:,} ranks on {machines:,}" for machines, ranks in sizes)],
                ([name, *(", ".join(row[size]) for size in sizes)] for name, row in cells.items()))


def chart(records, options):
    from matplotlib import pyplot, rcParams
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": ""})
    cases = by_case(records)
    figure, panels = pyplot.subplots(ncols=len(options.cases), figsize=(7.5, 3.1), sharey=True,
                                     squeeze=False, layout="constrained")
    for axes, entry in zip(panels[0], options.cases):
        case, _, title = entry.partition("=")
        sizes = [machines for (machines, name), field in cases.items()
                 if name == case and field.keys() & PEERS]
        for index, (name, colour) in enumerate(COLOURS.items()):
            shift = (index - len(COLOURS) // 2) / (len(COLOURS) + 1)
            for place, machines in enumerate(sizes):
                runs = cases[machines, case].get(name, [])
                if math.isfinite(median_ms(runs)):
                    axes.bar(place + shift, median_ms(runs), 1 / (len(COLOURS) + 1), color=colour)
                    axes.plot([place + shift] * len(runs), [exposed_us(run) / 1e3 for run in runs],
                              "k_", markersize=4)
        axes.set_xticks(range(len(sizes)), [f"{machines:,} machines" for machines in sizes])
        axes.set_title(title or case, size=10)
        axes.spines[["top", "right"]].set_visible(False)
    panels[0][0].set_ylabel("ms a step beyond compute\nand lateness (less is better)")
    panels[0][0].legend([pyplot.Rectangle((0, 0), 1, 1, color=colour) for colour in COLOURS.values()],
                        map(NAMES.get, COLOURS), frameon=False, fontsize=8, loc="upper left")
    figure.suptitle("Real: one-core virtual machines; the median, and every run", size=11)
    figure.savefig(options.out, metadata={"Date": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = {action.__name__: action for action in (speed, costs, faults, chart)}
    parser.add_argument("action", choices=actions)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--cases", nargs="+", metavar="CASE[=TITLE]", help="the chart's panels",
                        default=["calm=nobody late", "late=one rank late"])
    parser.add_argument("--out", type=Path, default="docs/measured.svg", help="needs Matplotlib")
    options = parser.parse_args()
    records = [json.loads(line) for file in options.files for line in file.read_text().splitlines()]
    actions[options.action](records, options)


if __name__ == "__main__":
    main()

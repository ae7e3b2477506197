#!/usr/bin/env python3
"""Tables and a chart from the records of machines.py and check_machines.py.

    benchmarks/measured.py speed benchmarks/results/machines/*.jsonl
    benchmarks/measured.py chart benchmarks/results/machines/two-core.jsonl     # the README's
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
OURS = NAMES["latecomer"]
BLUE, SLATE, PALE = "#1f6fb2", "#616e7c", "#e1e5ea"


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


def draw_bars(axes, field):
    """A bar for each library's median run, and a whisker from its best run to its worst."""
    for place, (name, runs) in enumerate(field.items()):
        before = statistics.median(run["mean_step_us"] - run["exposed_us"] for run in runs) / 1e3
        steps = [before + exposed_us(run) / 1e3 for run in runs]
        axes.barh(place, before, 0.74, color=PALE)
        axes.barh(place, median_ms(runs), 0.74, left=before, color=BLUE if name == OURS else SLATE)
        axes.annotate(f"{median_ms(runs):.0f}", (before, place), (4, -0.5), va="center", color="white",
                      textcoords="offset points", weight="bold")
        axes.plot([min(steps), max(steps)], [place] * 2, "k|-", lw=0.8, ms=4)
        axes.annotate(f"{statistics.median(steps):.0f}", (max(steps), place), (5, -0.5), va="center",
                      textcoords="offset points")
    axes.set_yticks(range(len(field)), field)
    axes.set_ylim(len(field) - 0.4, -0.6)
    axes.margins(x=0.1)
    axes.tick_params(left=False)
    axes.spines[["top", "right", "left"]].set_visible(False)


def like_for_like(field, ours):
    """The runs that gave right results, by the name to show. All must have had private buffers."""
    names = {ours: OURS, **{peer: NAMES[peer] for peer in PEERS}}
    shown = {name: [run for run in field[key] if math.isfinite(exposed_us(run))] for key, name in names.items()}
    if any(run["buffers"] != "private" for runs in shown.values() for run in runs):
        raise SystemExit(f"{ours} did not have the same kind of buffers as the other libraries")
    return {name: runs for name, runs in shown.items() if runs}


def chart(records, options):
    from matplotlib import pyplot, rcParams
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10})
    cases = by_case(records)
    sizes = sorted({machines for (machines, _), field in cases.items() if field.keys() & PEERS})
    figure, panels = pyplot.subplots(len(sizes), len(options.cases), figsize=(8.4, 0.9 + 1.55 * len(sizes)),
                                     sharex=True, squeeze=False, layout="constrained")
    for row, machines in zip(panels, sizes):
        for axes, entry in zip(row, options.cases):
            case, _, title = entry.partition("=")
            draw_bars(axes, like_for_like(cases[machines, case], options.ours))
            axes.set_title(f"{machines:,} machines, {title or case}", size=10, loc="left", weight="bold")
    for axes in panels[-1]:
        axes.set_xlabel("ms a step (less is better)")
    figure.suptitle("Measured: the pale part of a step is compute and lateness, the dark part is communication",
                    size=10.5)
    figure.savefig(options.out, metadata={"Date": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = {action.__name__: action for action in (speed, costs, faults, chart)}
    parser.add_argument("action", choices=actions)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--cases", nargs="+", metavar="CASE[=TITLE]", help="the chart's panels",
                        default=["one-late=one rank late", "calm=nobody late"])
    parser.add_argument("--ours", default="agreed", help="the contender that the chart calls Latecomer")
    parser.add_argument("--out", type=Path, default="docs/step.svg", help="needs Matplotlib")
    options = parser.parse_args()
    records = [json.loads(line) for file in options.files for line in file.read_text().splitlines()]
    actions[options.action](records, options)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Checks the simulator against the real library, on links so fast that the cores matter.

    benchmarks/rig/engine_costs.py --algorithms latecomer grid grid-agreed --runs 3 > FOLDER/engine.toml
    benchmarks/rig/check_model.py calibrate FOLDER    # runs no collective
    benchmarks/rig/check_model.py predict FOLDER      # commit this before going on
    benchmarks/rig/check_model.py run FOLDER

It needs a quiet machine, with a core for each rank and for each thread of each node's card.
"""

import argparse
import json
import os
import statistics
import tempfile
from pathlib import Path

import job

WORKLOADS = ("calm", "one-late", "karsvik")
ALGORITHMS = ("latecomer", "grid", "grid-agreed")
TOLERANCE = 0.15
# With Karsvik's 200 Gb/s taken for 1, all the workloads' times stretch as the link's do.
KARSVIK_GBIT = 200
# Before that. All ranks rewrite their inputs in this time, through one machine's memory.
COMPUTE_US = 1500
PAYLOAD_SHARE = 4096 / (4096 + 64)
LEAST_RANKS_FOR_STRIPES = 7  # As in src/protocol/plan/planner.cpp.

MACHINE = """\
# The rig on {processor}, from check_model.py. Each figure is that of the worst node.
[cluster]
nodes = {nodes}
ranks_per_node = {ranks_per_node}

[fabric]
link_gbit = {link_gbit:.1f}  # set to {gbit:g}
same_leaf_latency_us = {latency_us:.2f}  # set to {set_latency_us:g}
port_buffer_bytes = 524288
header_bytes = 64

[host]
core_copy_gbyte = {core_copy_gbyte:.2f}  # between folds, while the other nodes spin
node_memory_gbyte = {node_memory_gbyte:.1f}  # while the other nodes are idle
common_memory_gbyte = {common_memory_gbyte:.1f}
message_cpu_us = {message_cpu_us:.2f}
shared_memory_latency_us = {handoff_us:.2f}
wake_us = {wake_us:.1f}
"""


def nodes_of(options):
    """For each, its ranks' cores and the variables that set up its card."""
    cores = sorted(os.sched_getaffinity(0))
    each = options.ranks_per_node + options.card_threads
    if len(cores) < options.nodes * each:
        raise SystemExit(f"this needs {options.nodes * each} cores")
    blocks = [cores[node * each:][:each] for node in range(options.nodes)]
    return [(block[:options.ranks_per_node],
             {"RIG_CARD_CORES": " ".join(map(str, block[options.ranks_per_node:])),
              "RIG_GBIT": options.gbit, "RIG_LATENCY_US": options.latency_us}) for block in blocks]


def worst_node(output):
    """The model's nodes are all alike, and a step waits for the slowest."""
    rows = [json.loads(line) for line in output.splitlines()]
    return {name: (max if name.endswith("_us") else min)(row[name] for row in rows) for name in rows[0]}


def calibrate(options):
    ranks = [job.Rank(node, cores, card) for node, (cores, card) in enumerate(nodes_of(options))]
    command = [options.build / "rig/rig_calibrate"]
    runs = [worst_node(job.run(options.build, ranks, command, {})) for _ in range(options.runs)]
    seen = {name: statistics.median(run[name] for run in runs) for name in runs[0]}
    link_gbit = seen["payload_gbit"] / PAYLOAD_SHARE
    text = MACHINE.format(**{**vars(options), **seen, "set_latency_us": options.latency_us,
                             "latency_us": seen["round_trip_us"] / 2 - seen["message_cpu_us"]},
                          processor=job.processor_name(), link_gbit=link_gbit,
                          node_memory_gbyte=2 * seen["alone_copy_gbyte"],
                          common_memory_gbyte=2 * options.nodes * seen["all_copy_gbyte"])
    (options.folder / "machine.toml").write_text(text)
    print(text)


def write_workload(options, name, seed, parent):
    folder = Path(parent) / f"{name}-{seed}"
    job.latecomer(options.build, "workload", name, folder, "--ranks", options.nodes * options.ranks_per_node,
                  "--ranks-per-node", options.ranks_per_node, "--steps", options.steps, "--seed", seed,
                  "--time-scale", KARSVIK_GBIT / options.gbit, "--compute-us", COMPUTE_US)
    return folder


def exposed_times(options, play):
    """Of the mean and the median step, by workload and algorithm, for each run. Algorithms take turns."""
    times = {step: {name: {algorithm: [] for algorithm in ALGORITHMS} for name in WORKLOADS}
             for step in ("mean", "median")}
    with tempfile.TemporaryDirectory() as parent:
        for seed in range(1, options.runs + 1):
            for name in WORKLOADS:
                folder = write_workload(options, name, seed, parent)
                for algorithm in ALGORITHMS:
                    summary = job.last_json(play(folder, "--json", *job.baseline_option(algorithm)))
                    skew_us = summary["mean_step_us"] - summary["p50_step_us"]
                    times["mean"][name][algorithm].append(round(summary["exposed_us"]))
                    times["median"][name][algorithm].append(round(summary["exposed_us"] - skew_us))
    return times


def predict(options):
    model = ["--machine", options.folder / "machine.toml", "--engine-costs", options.folder / "engine.toml"]
    times = exposed_times(options, lambda *arguments: job.latecomer(options.build, "sim", *arguments, *model))
    (options.folder / "predicted.json").write_text(json.dumps(times) + "\n")
    print(json.dumps(times))


def card_of_rank(card: dict[str, object], index: int, local_ranks: int) -> dict[str, object]:
    """With several engines, each has an endpoint, and that has one of the card's threads."""
    if local_ranks < LEAST_RANKS_FOR_STRIPES:
        return card
    cores = str(card["RIG_CARD_CORES"]).split()
    return {**card, "RIG_CARD_CORES": cores[index % len(cores)]}


def run(options):
    ranks = [job.Rank(node, [core], card_of_rank(card, index, len(cores)))
             for node, (cores, card) in enumerate(nodes_of(options)) for index, core in enumerate(cores)]

    def play(folder, *arguments):
        command = [options.build / "bin/latecomer", "bench", folder, *arguments]
        engines = 3 if options.ranks_per_node >= LEAST_RANKS_FOR_STRIPES else 1  # As in the prediction.
        return job.run(options.build, ranks, command,
                       {"RIG_WORKLOAD": folder, "RIG_LATE": late.name, "LATECOMER_ENGINES": engines})

    with tempfile.NamedTemporaryFile("r") as late:
        times = exposed_times(options, play)
        print(f"The cards were over 20 us late with {statistics.mean(map(float, late)):.0%} of the payloads.")
    (options.folder / "measured.json").write_text(json.dumps(times) + "\n")
    compare(options)


def compare(options):
    predicted, measured = (json.loads((options.folder / f"{name}.json").read_text())
                           for name in ("predicted", "measured"))
    for step in measured:
        print(f"\n| exposed us, {step} step | | model | real | its range | error |\n|---|---|--:|--:|--:|--:|")
        print_rows(predicted[step], measured[step])


def print_rows(predicted, measured):
    for name in WORKLOADS:
        for algorithm in ALGORITHMS:
            runs = measured[name][algorithm]
            model, real = statistics.median(predicted[name][algorithm]), statistics.median(runs)
            error = model / real - 1
            print(f"| `{name}` | {algorithm} | {model:.0f} | {real:.0f} | {min(runs)} to {max(runs)} |"
                  f" {error:+.0%}{' **miss**' if abs(error) > TOLERANCE else ''} |")


def main():
    actions = {action.__name__: action for action in (calibrate, predict, run, compare)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=actions)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=job.DEFAULT_BUILD)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--ranks-per-node", type=int, default=4)
    parser.add_argument("--card-threads", type=int, default=3)
    parser.add_argument("--gbit", type=float, default=50)
    parser.add_argument("--latency-us", type=float, default=2.5)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    actions[options.action](options)


if __name__ == "__main__":
    main()

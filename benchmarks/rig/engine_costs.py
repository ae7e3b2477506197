#!/usr/bin/python3
"""Measures what the engines, the libfabric transport and the ranks cost, for the simulator to charge.

    benchmarks/rig/engine_costs.py --runs 5 --algorithms all > machines/costs/engine.toml

It runs `latecomer bench`, which checks every result, on one node with a core for each rank and on
many small peers. The turns of that node's engines are timed, without the provider's time, and so is
its ranks' work. README.md has the method.
The table goes to standard output, and each run's figures to standard error.
"""

import argparse
import os
import shlex
import statistics
import sys
import tempfile
import tomllib
from pathlib import Path

import fit
import job
import rank_work

ALGORITHMS = ("latecomer", "grid", "grid-agreed", "binomial", "doubling", "halving")
AGREED = ("latecomer", "grid-agreed")
# The library plays halos and short sums from scripts, but the simulator can still give them to the engine.
# So these keep their stored costs if they never come.
SCRIPTED_EVENTS = ("send_halo", "receive_halo", "halo_rank", "entry", "arrival", "commit")
STORED_TABLE = Path(__file__).resolve().parents[2] / "machines/costs/engine.toml"
# Until each rank has folded nearly every piece once, a fixed schedule's seals are mostly page faults.
WARMUP_STEPS = 30
# On a grid, by the slow clock. Beyond this, messages trickle in and waiting ranks go to sleep.
LONGEST_STEP_US = 1500
# Karsvik's fabric, as the slow clock tells it.
FABRIC = {"RIG_GBIT": 200, "RIG_LATENCY_US": 2.5}
FULL_SPEED_GBIT = 50  # What one core can carry.
FACTS_IN_TABLE = ("us for each end of a message, besides its bytes", "GB/s for memcpy",
                  "us of the engines in a step", "us of the ranks in a step", "us for a step, by the slow clock")


def ranks_of(options, turns, work):
    own = {"RIG_HOST": "measured", "RIG_GATHER_US": options.gather_us,
           "RIG_CARD_CORES": " ".join(map(str, options.peer_cores))}
    ranks = [job.Rank(0, [core], dict(own)) for core in options.node_cores]
    for rank, path in zip(ranks, turns):
        rank.variables["RIG_TURNS"] = path
    for rank, path in zip(ranks, work):
        rank.variables["RIG_WORK"] = path
    ranks[0].prefix = shlex.split(options.prefix)
    # The last peer has a rank more. A round number of ranks gives the halo its three dimensions.
    return ranks + [job.Rank(node, options.peer_cores, {"RIG_HOST": "peers"})
                    for node in (*range(1, options.nodes), options.nodes - 1)]


def give_cores_of_their_own(ranks: list[job.Rank], options: argparse.Namespace) -> None:
    """At full speed, every card and every peer needs one."""
    peers = ranks[len(options.node_cores):]
    endpoints = ranks[:options.engines] + peers[:-1]
    free = list(options.peer_cores)
    if len(free) < len(peers) + len(endpoints):
        raise SystemExit(f"at full speed, these peers and cards need {len(peers) + len(endpoints)} cores")
    for rank in ranks:
        rank.variables.update(RIG_GATHER_US=0, RIG_CARD_CORES="", RIG_GBIT=FULL_SPEED_GBIT)
    for rank in peers:
        rank.cores = [free.pop()]
    for rank in endpoints:
        rank.variables["RIG_CARD_CORES"] = free.pop()


def analyse(turn_paths: list[Path], work_paths: list[Path], algorithm: str, steps: int,
            slowdown: float) -> tuple[dict[str, float], ...]:
    """The table's figures by key, the microseconds of a step that went into each, and some facts about the run."""
    # Without an agreement to carry it, the step's short sum is a second vector to the main engine.
    vectors = [1 if algorithm in AGREED else 2] + [1] * (len(turn_paths) - 1)
    engines = [fit.read_turns(path, steps, each) for path, each in zip(turn_paths, vectors)]
    turns = fit.joined([{**each, "stale": fit.stale(each, slowdown)} for each in engines])
    work = rank_work.read(work_paths, turns["end_ticks"].min(), turns["end_ticks"].max())
    event_us, per_step, facts = fit.costs_of(turns, sum(vectors))
    costs = {f"{name}_us": cost for name, cost in event_us.items()}
    step_us = {f"{name}_us": event_us[name] * count for name, count in per_step.items()}
    memcpy_ns = rank_work.memcpy_byte_ns(work, work["in_turn"] == 1)
    for end, byte_ns in fit.byte_costs_of(turns).items():
        costs[f"{end}_copies"] = byte_ns / memcpy_ns
        step_us[f"{end}_copies"] = byte_ns * turns[f"bytes_{end}"].sum() / steps / 1e3
    stored = tomllib.loads(STORED_TABLE.read_text())[algorithm]
    costs |= {key: stored[key] for key in costs for name in SCRIPTED_EVENTS
              if per_step[name] == 0 and key in (f"{name}_us", f"{name}_copies")}
    rank_costs, rank_us = rank_work.costs_of(work)
    facts["GB/s for memcpy"] = 1 / memcpy_ns
    facts["us of the engines in a step"] = sum(step_us.values())
    facts["us of the ranks in a step"] = sum(rank_us.values()) / steps
    return costs | rank_costs, step_us | {key: us / steps for key, us in rank_us.items()}, facts


def measure(options, algorithm, seed, folder):
    hosts = min(options.engines, len(options.node_cores))
    turns = [(options.turns or folder) / f"turns-{host}.csv" for host in range(hosts)]
    work = [(options.turns or folder) / f"work-{rank}.csv" for rank in range(len(options.node_cores))]
    ranks = ranks_of(options, turns, work)
    if options.slowdown == 1:
        give_cores_of_their_own(ranks, options)
    workload = folder / f"{algorithm}-{seed}"
    job.latecomer(options.build, "workload", options.workload, workload, "--ranks", len(ranks),
                  "--ranks-per-node", 1, "--steps", options.steps, "--seed", seed,
                  "--compute-us", 100, "--late-us", 100)
    command = [options.build / "bin/latecomer", "bench", workload, "--json", "--check", "due",
               "--warmup", WARMUP_STEPS, *job.baseline_option(algorithm)]
    variables = {**FABRIC, "RIG_SLOWDOWN": options.slowdown, "LATECOMER_ROW_NODES": options.row_nodes,
                 "LATECOMER_PIECE_BYTES": options.piece_bytes, "LATECOMER_TIMEOUT": 20 / options.slowdown}
    variables["LATECOMER_ENGINES"] = options.engines  # A peer runs them all in its one process.
    variables["LATECOMER_DISABLE"] = "slow-relief"  # It would take the measured node's share away.
    summary = job.last_json(job.run(options.build, ranks, command, variables))
    costs, step_us, facts = analyse(turns, work, algorithm, options.steps - 1,
                                    1 if options.every_turn else options.slowdown)
    facts["us for a step, by the slow clock"] = summary["mean_step_us"]
    if options.slowdown > 1 and algorithm in ALGORITHMS[:3] and summary["mean_step_us"] > LONGEST_STEP_US:
        print("warning: the peers were too slow, so these costs are too high", file=sys.stderr)
    if options.verbose:
        print(f"{'':36}{'us a step':>11}", file=sys.stderr)
        for key, us in step_us.items():
            print(f"{key:28}{costs[key]:8.3f}{us:11.1f}", file=sys.stderr)
    print(f"{algorithm}:", "; ".join(f"{value:.4g} {name}" for name, value in facts.items()), file=sys.stderr)
    return costs, facts


def print_section(algorithm, runs):
    print(f"\n[{algorithm}]")
    for name in FACTS_IN_TABLE:
        values = [facts[name] for _, facts in runs]
        print(f"# {statistics.median(values):.4g} {name} ({min(values):.4g} to {max(values):.4g})")
    # Events that come together trade their costs from run to run, so medians would lose some of the total.
    runs = sorted(runs, key=lambda run: run[1]["us of the engines in a step"])
    middle = runs[len(runs) // 4:len(runs) - len(runs) // 4]
    for key in middle[0][0]:
        print(f"{key} = {statistics.mean(costs[key] for costs, _ in middle):.3f}")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cores = sorted(os.sched_getaffinity(0))
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=job.DEFAULT_BUILD)
    parser.add_argument("--node-cores", type=job.core_list, default=cores[:8],
                        help="one for each rank of the measured node, which should have them to itself")
    parser.add_argument("--peer-cores", type=job.core_list, default=cores[8:], help="for all the others")
    parser.add_argument("--algorithms", nargs="+", choices=(*ALGORITHMS, "all"), default=["latecomer"])
    parser.add_argument("--runs", type=int, default=1, help="the table has the means of their middle half")
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--nodes", type=int, default=256)
    parser.add_argument("--row-nodes", type=int, default=8, help="as the library chooses among 1,024")
    parser.add_argument("--piece-bytes", type=int, default=65536, help="likewise")
    parser.add_argument("--engines", type=int, default=3, help="as on a node of eight ranks")
    parser.add_argument("--workload", default="karsvik")
    parser.add_argument("--slowdown", type=float, default=400, help="of the clock that the library reads; 1 checks the method, among a few nodes")
    # Off because it charges for caches that only the slow clock has emptied, which makes a message about half as dear
    # again. Turn it on for the harsher bound. See journal/stale-turns.md.
    parser.add_argument("--every-turn", action="store_true", help="keep the turns that slow motion has aged")
    parser.add_argument("--gather-us", type=float, default=20, help="of traffic, handled back to back")
    parser.add_argument("--prefix", default="", help="for the rank that drives, such as 'perf record -g'")
    parser.add_argument("--turns", type=Path, help="keep the last run's turns in this folder")
    parser.add_argument("--verbose", "-v", action="store_true", help="show where each run's time goes")
    options = parser.parse_args()
    if not options.peer_cores:
        parser.error("there are no cores left for the peers")
    return options


def main():
    options = parse_options()
    algorithms = ALGORITHMS if "all" in options.algorithms else options.algorithms
    runs = {algorithm: [] for algorithm in algorithms}
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(1, options.runs + 1):
            for algorithm in algorithms:
                runs[algorithm].append(measure(options, algorithm, seed, Path(folder)))
    print("# What our engines, libfabric transport and ranks cost, from benchmarks/rig/engine_costs.py.")
    print(f"# The middle half of {options.runs} runs, on {options.nodes} nodes in rows of {options.row_nodes},"
          f" with pieces of {options.piece_bytes} bytes and {options.engines} engines.")
    print("# The costs of the engine's halos and short calls are the earlier table's, unless such calls came.")
    print(f'processor = "{job.processor_name()}"')
    for algorithm in algorithms:
        print_section(algorithm, runs[algorithm])


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times Latecomer beside Open MPI, MPICH and Gloo, and prints a table for each case.

Each peer is first tuned for the case, one axis of its settings after another (contenders.py). Then
all contenders take turns, so that a noisy machine treats them alike. Every run checks its results.
Use taskset to choose the cores.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "scripts"))

import contenders  # noqa: E402
import current_peers  # noqa: E402
import netlab  # noqa: E402
import shaped_lab  # noqa: E402
from contenders import TUNING_MARGIN, describe  # noqa: E402

VECTOR_BYTES = 4 << 20


@dataclass
class Case:
    name: str
    title: str
    metric: str  # A key of the benchmark's JSON.
    arguments: Callable  # Of the benchmark, for a number of steps.
    steps: int
    launch: Callable  # (contender, program, env, **options of Popen) -> exit code


class Comparison:
    def __init__(self, options, scratch):
        self.options = options
        self.scratch = scratch
        self.latecomer = options.build / "bin/latecomer"
        self.runs = []

    def workload(self, name, steps, *options):
        folder = tempfile.mkdtemp(dir=self.scratch)
        subprocess.run([self.latecomer, "workload", name, folder, "--steps", str(steps),
                        *map(str, options)], check=True, stdout=subprocess.DEVNULL)
        return folder

    def measure(self, case, contender, settings, arguments):
        """The case's metric; infinite if the run failed, gave a wrong result or took too long."""
        program = [self.options.build / "bin" / contender.program[0], *contender.program[1:],
                   *arguments, "--json", "--check", self.options.check,
                   *contenders.step_arguments(self.options.completion, self.options.compute),
                   *(word for each in settings for word in each.arguments)]
        env = {name: value for each in settings for name, value in each.env.items()}
        with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as errors:
            try:
                code = case.launch(contender, list(map(str, program)), env, stdout=out,
                                   stderr=errors, timeout_s=self.options.timeout_s)
            except subprocess.TimeoutExpired:
                code = "none: timed out"
            out.seek(0)
            errors.seek(0)
            complaint = next((line.strip() for line in errors if " s left" not in line), "")
            objects = [json.loads(line) for line in out if line.startswith("{")]
            # A peer that has reported right results is forgiven a crash on its way out.
            forgiven = contender.mpi and not contender.preloaded
            succeeded = objects and objects[-1]["wrong"] == 0 and (code == 0 or forgiven)
            figures = objects[-1].get("rows", objects)[-1] if succeeded else {}
            outcome = (f"{figures[case.metric]:.1f}" if succeeded
                       else f"FAILED, exit code {code} {complaint[:100]}")
        print(f"{case.name}: {contender.name} ({describe(settings)}): {outcome}", file=sys.stderr)
        self.runs.append({"case": case.name, "contender": contender.name,
                          "settings": describe(settings), **figures})
        return figures.get(case.metric, math.inf)

    def tune(self, case, contender):
        best = [axis[0] for axis in contender.axes]
        if self.options.untuned or all(len(axis) == 1 for axis in contender.axes):
            return best
        arguments = [*case.arguments(max(5, case.steps // 4)), "--warmup", 4]
        best_time = self.measure(case, contender, best, arguments)
        for index, axis in enumerate(contender.axes):
            for setting in axis[1:]:
                trial = [*best[:index], setting, *best[index + 1:]]
                time = self.measure(case, contender, trial, arguments)
                if time < best_time * TUNING_MARGIN:
                    best, best_time = trial, time
        return best

    def compare(self, case, field):
        if self.options.cases and case.name not in self.options.cases:
            return
        field = [each for each in field if self.takes_part(each)]
        tuned = [self.tune(case, contender) for contender in field]
        arguments = case.arguments(case.steps)
        rounds = [[self.measure(case, *entry, arguments) for entry in zip(field, tuned)]
                  for _ in range(self.options.repeats)]
        print_table(case, field, tuned, list(zip(*rounds)))

    def takes_part(self, contender):
        wanted = self.options.only or [""]
        return ((self.options.build / "bin" / contender.program[0]).exists()
                and any(word.lower() in contender.name.lower() for word in wanted))


def print_table(case, field, tuned, times):
    def text(us):
        return "failed" if math.isinf(us) else f"{us:,.{0 if us >= 100 else 2}f}"

    medians = [statistics.median(runs) for runs in times]
    best_mpi = min((us for each, us in zip(field, medians) if each.mpi and not each.preloaded),
                   default=math.inf)
    print(f"\n### {case.title}\n\nLoad average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores.\n")
    print(f"| | {case.metric}, median run | every run | best MPI / this | settings |")
    print("|---|--:|---|--:|---|")
    for contender, settings, median, runs in zip(field, tuned, medians, times):
        ratio = f"{best_mpi / median:.2f}" if math.isfinite(best_mpi + median) else ""
        print(f"| {contender.name} | {text(median)} | {' / '.join(map(text, runs))} | {ratio} "
              f"| {describe(settings)} |", flush=True)


def launcher_on(cores, ranks, latecomer):
    """Starts a contender on one node, with its own launcher. Rank r gets the r-th core, or all."""
    listed = ",".join(map(str, cores))
    crowded = ranks > len(cores)
    launchers = {
        None: [latecomer, "run", "-n", ranks, "--"],
        "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "-n", ranks,
                    *(["--bind-to", "none", "--mca", "mpi_yield_when_idle", 1] if crowded
                      else ["--cpu-list", listed, "--bind-to", "cpu-list:ordered"])],
        "mpich": ["mpirun.mpich", "-n", ranks, "-bind-to", "none" if crowded else f"user:{listed}"],
    }

    def launch(contender, program, env, **options):
        command = ["taskset", "-c", listed, *map(str, launchers[contender.mpi]), *program]
        return shaped_lab.run_together([command], env={**os.environ, **env}, **options)

    return launch


def compare_on_one_node(comparison):
    ranks = comparison.options.ranks
    cores = sorted(os.sched_getaffinity(0))[:ranks]
    spread = launcher_on(cores, ranks, comparison.latecomer)
    crowded = launcher_on(cores[-1:], 32, comparison.latecomer)
    where = f"{ranks} ranks on {len(cores)} cores"

    def allreduce(name, title, size, late_us, steps, launch=spread):
        return Case(name, f"{title}: us after the last arrival", "p50_tail_us",
                    lambda n: ["--sweep", "-b", size, "-e", size, "-n", n, "--late-us", late_us],
                    steps, launch)

    def step(name, title, launch, count, steps):
        shape = ("--ranks", count, "--ranks-per-node", count)
        return Case(name, f"{title}: the whole step of `one-late`", "mean_step_us",
                    lambda n: [comparison.workload("one-late", n, *shape)], steps, launch)

    field = [contenders.latecomer("private"), contenders.latecomer("shared"),
             contenders.open_mpi(networked=False), contenders.mpich(networked=False),
             contenders.gloo("lo")]
    for case in (
        allreduce("calm", f"{where}, 4 MiB, nobody late", VECTOR_BYTES, 0, 100),
        allreduce("late", f"{where}, 4 MiB, one rank 3 ms late", VECTOR_BYTES, 3000, 100),
        allreduce("small", f"{where}, 8 bytes, nobody late", 8, 0, 2000),
        allreduce("small-late", f"{where}, 8 bytes, one rank 400 us late", 8, 400, 1000),
        step("step", where, spread, ranks, 100),
        allreduce("crowded-small", "32 ranks on one core, 8 bytes", 8, 0, 20, crowded),
        step("crowded-step", "32 ranks on one core", crowded, 32, 10),
    ):
        comparison.compare(case, field)


def compare_with_shim(comparison):
    ranks = comparison.options.ranks
    launch = launcher_on(sorted(os.sched_getaffinity(0))[:ranks], ranks, comparison.latecomer)
    peers = [contenders.open_mpi(networked=False), contenders.mpich(networked=False)]
    field = [*peers, *(contenders.under_shim(peer, comparison.options.build) for peer in peers)]
    for name, workload, late_us in (("calm", "calm", 0), ("late", "one-late", 400),
                                    ("very-late", "one-late", 3000)):
        shape = ("--ranks", ranks, "--ranks-per-node", ranks, "--late-us", late_us)
        title = f"{ranks} ranks, the MD step in plain MPI, the last rank {late_us} us late"
        comparison.compare(
            Case(name, title, "exposed_us",
                 lambda n, w=workload, s=shape: [comparison.workload(w, n, *s)], 200, launch), field)


def compare_on_shaped_links(comparison, lab):
    options = comparison.options
    wire_us = VECTOR_BYTES * 8 / options.mbit
    # Lateness and bursts last as many wire times as on the modelled machine. Bursts are eight times
    # as frequent, so that a few nodes meet some, and compute is short, so that runs are.
    shape = ("--ranks", options.nodes * options.ranks_per_node,
             "--ranks-per-node", options.ranks_per_node, "--compute-us", wire_us / 4,
             "--late-us", 2.4 * wire_us, "--burst-us", 1.2 * wire_us,
             "--burst-gap-us", 15 * wire_us)

    def launch(contender, program, env, **streams):
        workload = next(word for word in program if word.startswith(comparison.scratch))
        launcher = program[0] if contender.program[1:2] == ("bench",) else comparison.latecomer
        with lab.bursts(workload):
            return lab.run_job(options.ranks_per_node, program, launcher,
                               {**contenders.over_tcp(netlab.INTERFACE), **env}, **streams)

    def case(name, workload, metric, *arguments):
        title = (f"{options.nodes} nodes of {options.ranks_per_node} ranks at {options.mbit} Mbit/s "
                 f"(one vector takes {wire_us:,.0f} us): `{workload}`")
        return Case(name, title, metric,
                    lambda n: [comparison.workload(workload, n, *shape), *arguments],
                    options.steps, launch)

    field = [contenders.latecomer("shared"), contenders.latecomer_with("--warmup", "50"),
             *map(contenders.other_build, options.also), contenders.fixed_schedule(),
             contenders.grid_agreed(), contenders.open_mpi(networked=True),
             contenders.mpich(networked=True), contenders.gloo(netlab.INTERFACE)]
    for name in ("calm", "one-late", "same-late", "karsvik"):
        comparison.compare(case(name, name, "exposed_us"), field)
    comparison.compare(case("victim", "karsvik", "p99_victim_us", "--victim-us", 1000),
                       [contenders.latecomer_with("--pacing", pacing)
                        for pacing in ("off", "auto", "256K", "1M")])


def compare_on_fast_links(comparison: Comparison, nodes: int) -> None:
    options = comparison.options
    each = options.ranks // nodes
    shape = ("--ranks", each * nodes, "--ranks-per-node", each, "--time-scale", options.time_scale,
             "--seed", options.seed)
    order = ("--order", "blocking") if options.blocking else ()
    field = [*(contenders.latecomer_with("--buffers", buffers, *order)
               for buffers in ("private", "shared")),
             *(contenders.other_build(build, "--buffers", "private", *order)
               for build in options.also),
             *current_peers.field(options.blocking)]
    with current_peers.Hosts(nodes, Path(comparison.scratch)) as hosts:
        def launch(contender: contenders.Contender, program: list[str], env: dict[str, str],
                   **streams: object) -> int:
            launcher = comparison.latecomer if contender.mpi else Path(program[0])
            return hosts.launch(each, contender, program, launcher, env, **streams)

        for name in options.workloads:
            title = f"{nodes} nodes of {each} ranks, TCP with no limit: `{name}`"
            comparison.compare(
                Case(f"{Path(name).name}-{nodes}", title, "exposed_us",
                     lambda n, w=name: [comparison.workload(w, n, *shape)], options.steps, launch),
                field)


def parse_options():
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--build", type=Path, default=ROOT / "build")
    common.add_argument("--cases", nargs="+", help="only these, by the names in the progress lines")
    common.add_argument("--only", nargs="+", help="only contenders with these words in their names")
    common.add_argument("--repeats", type=int, default=3, help="[3]")
    # Saves the tuning runs; that time was not measured. Off because untuned Open MPI was measured
    # at 5,598 us, and tuned at 3,082. Turn it on only for figures that are not published. See
    # journal/benchmark-method.md.
    common.add_argument("--untuned", action="store_true", help="a quick look, unfair to the peers")
    common.add_argument("--check", choices=("due", "fit", "all"), default="fit",
                        help="how much of its result each rank reads, as for bench [fit]")
    common.add_argument("--completion", choices=("agreed", "local"), help="as for bench [agreed]")
    common.add_argument("--compute", choices=("deadline", "work"),
                        help="for every contender, as for bench [work with local completion]")
    common.add_argument("--timeout-s", type=float, default=60, help="of one run [60]")
    common.add_argument("--json", type=Path, help="a file for every run's figures")
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    suites = parser.add_subparsers(dest="suite", required=True)
    for name, text in (("node", "within one node"), ("shim", "MPI with and without the preload")):
        suite = suites.add_parser(name, parents=[common], help=text)
        suite.add_argument("--ranks", type=int, default=16, help="[16]")
    links = suites.add_parser("links", parents=[common], help="over shaped links; needs root")
    shaped_lab.add_link_options(links)
    fast = suites.add_parser("fast", parents=[common],
                             help="over links with no limit, beside current MPIs; needs root")
    fast.add_argument("--ranks", type=int, default=32, help="[32]")
    fast.add_argument("--nodes", type=int, nargs="+", default=[1, 4, 16], help="[1 4 16]")
    fast.add_argument("--workloads", nargs="+", default=["calm", "one-late"],
                      help="names or folders [calm one-late]")
    fast.add_argument("--time-scale", type=float, default=10, help="as for workload [10]")
    fast.add_argument("--seed", type=int, default=1, help="as for workload [1]")
    fast.add_argument("--blocking", action="store_true", help="allow only blocking calls")
    for suite in (links, fast):
        suite.add_argument("--steps", type=int, default=40, help="[40]")
        suite.add_argument("--also", nargs="+", type=Path, default=[], metavar="BUILD",
                           help="the build folders of other commits")
    options = parser.parse_args()
    if options.suite == "fast" and any(n < 1 or options.ranks % n for n in options.nodes):
        parser.error("each of --nodes must divide --ranks")
    return options


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory() as scratch:
        comparison = Comparison(options, scratch)
        if options.suite == "node":
            compare_on_one_node(comparison)
        elif options.suite == "shim":
            compare_with_shim(comparison)
        elif options.suite == "fast":
            if reason := netlab.why_unavailable():
                sys.exit(reason)
            for nodes in options.nodes:
                compare_on_fast_links(comparison, nodes)
        else:
            with shaped_lab.build_lab(options) as lab:
                compare_on_shaped_links(comparison, lab)
    if options.json:
        options.json.write_text(json.dumps(comparison.runs, indent=1) + "\n")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Shows in under a minute what Latecomer does about late ranks, rounding, a killed rank and a slow link.

The slow link is modelled, since a real one needs root. All other figures are measured here and now,
on nodes that are emulated on this machine.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import textwrap
import time
from dataclasses import dataclass, field, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NODES = 4
LATE_US = 10_000
LAYOUTS = {1: "as one node", NODES: f"as {NODES} nodes, over TCP"}
MOST_ROUNDS = 3
TIMING_BUDGET_S = 30
# Open MPI's best algorithm for a late rank (journal/within-a-node.md). It allocates scratch space in
# every call, which costs page faults unless malloc keeps it.
OPEN_MPI_TUNING = {"OMPI_MCA_coll_libnbc_iallreduce_algorithm": "rabenseifner",
                   "MALLOC_MMAP_THRESHOLD_": 1 << 25, "MALLOC_TRIM_THRESHOLD_": 1 << 30}


@dataclass
class Contender:
    name: str
    file_name: str
    program: list
    env: dict = field(default_factory=dict)


def say(text, **wrapping):
    print(textwrap.fill(text, 100, break_on_hyphens=False, **wrapping), flush=True)


def heading(text):
    print(f"\n{text}\n{'-' * len(text)}", flush=True)


def idle_cores():
    """How many cores' worth of time nobody used in the next half second, of those that we may use."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}

    def idle_s():
        rows = map(str.split, Path("/proc/stat").read_text().splitlines())
        return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in ours) / os.sysconf("SC_CLK_TCK")

    before_s = idle_s()
    time.sleep(0.5)
    return round((idle_s() - before_s) / 0.5)


class Demo:
    def __init__(self, options):
        self.options = options
        self.latecomer = options.bin / "latecomer"
        self.workload = options.out / "workload"
        self.cores = max(1, idle_cores())
        self.ranks = NODES * (4 if self.cores >= 16 else 2 if self.cores >= 8 else 1)
        self.crowded = self.ranks > self.cores

    def call(self, *argv, env=None, check=True):
        env = {**os.environ, **{name: str(value) for name, value in (env or {}).items()}}
        done = subprocess.run(list(map(str, argv)), env=env, text=True, stdin=subprocess.DEVNULL,
                              capture_output=True, check=False)
        if check and done.returncode != 0:
            sys.exit(f"{done.stdout}{done.stderr}{' '.join(map(str, argv))} failed")
        return done

    def job(self, ranks, nodes, *program, **keywords):
        return self.call(self.latecomer, "run", "-n", ranks, "--emulate-nodes", nodes, "--label", "none",
                         "--", *program, **keywords)

    def contenders(self):
        ours = Contender("Latecomer", "latecomer", [self.latecomer, "bench", "--buffers", "private"])
        peer = self.options.bin / "bench-openmpi"
        if not peer.exists():
            say("Open MPI was not found when this was built, so a fixed schedule of our own stands in.")
            return [ours, Contender("fixed schedule", "fixed", [*ours.program, "--baseline", "halving"])]
        # Ranks that spin on a shared core would lose whole time slices to each other.
        env = {"OMPI_MCA_btl_tcp_if_include": "lo", "OMPI_MCA_mpi_yield_when_idle": int(self.crowded)}
        return [ours,
                Contender("Open MPI, tuned", "openmpi-tuned", [peer], {**env, **OPEN_MPI_TUNING}),
                Contender("Open MPI, blocking calls", "openmpi", [peer, "--order", "blocking"], env)]

    def write_workload(self):
        # Ranks that share a core take turns to write their inputs, which takes longer.
        compute_us = 2000 * -(-self.ranks // self.cores)
        self.call(self.latecomer, "workload", "one-late", self.workload, "--ranks", self.ranks,
                  "--steps", self.options.steps, "--compute-us", compute_us, "--late-us", LATE_US)

    def record_of(self, contender):
        return self.options.out / f"{contender.file_name}.json"

    def play(self, contender, nodes):
        """Returns the figures of one run. The benchmark fails if any result is wrong."""
        self.job(self.ranks, nodes, *contender.program, self.workload, "--record", self.record_of(contender),
                 "--warmup", min(5, self.options.steps), env=contender.env)
        return json.loads(self.record_of(contender).read_text())["summary"]

    def time_in_turn(self, contenders):
        """Plays as many rounds as fit the budget, and at least one."""
        runs = {(each.name, nodes): [] for each in contenders for nodes in LAYOUTS}
        start_s = time.monotonic()
        for rounds in range(1, self.options.rounds + 1):
            for nodes in LAYOUTS:
                for each in contenders:
                    runs[each.name, nodes].append(self.play(each, nodes))
            if (time.monotonic() - start_s) * (rounds + 1) / rounds > TIMING_BUDGET_S:
                break
        return runs

    def late_rank(self):
        heading("1. A rank is late")
        say(f"{self.ranks} ranks end each step with a halo exchange, an 8-byte sum and a 4 MiB sum, in their "
            f"own memory. In each step another rank is {LATE_US // 1000} ms late. This is the time that a "
            "step spends communicating, beyond its compute and that lateness.")
        if self.crowded:
            say("This machine has fewer idle cores than ranks, so the times say little about either library.")
        contenders = self.contenders()
        self.write_workload()
        print_times(contenders, self.time_in_turn(contenders))
        say("Emulated nodes have no wire between them. For real networks, see the README.")
        return contenders

    def same_bits(self):
        heading("2. The order of arrival changes no bit")
        say("To make use of early ranks, a library must add them first. With plain additions, the "
            "sum would then change from run to run. Here eight ranks sum the same numbers five times:")
        print("\n" + self.job(8, NODES, self.options.bin / "example-same-bits").stdout, end="")

    def lost_rank(self):
        heading("3. A rank is killed")
        say("Rank 3 of 4 gets SIGKILL. This is what the others are told:")
        # The launcher's exit code reports the death.
        done = self.job(4, NODES, self.options.bin / "example-lost-rank", check=False)
        if "finished" not in done.stdout:
            sys.exit(f"{done.stdout}{done.stderr}the survivors did not finish")
        print()
        for line in sorted(done.stdout.splitlines(), key=lambda line: "finished" in line):
            say(line, subsequent_indent="    ")

    def slow_link(self):
        heading("4. A link is slow (modelled)")
        say("Slowing a real link needs root, so this runs in the simulator: 32 nodes on 25 Gb/s links, and "
            "other traffic takes 60% of one. That node notices, and hands its share of the sum to others.")
        machine = self.options.out / "25-gbit.toml"
        machine.write_text(re.sub(r"link_gbit = \d+", "link_gbit = 25", (ROOT / "machines/karsvik.toml").read_text()))
        print()
        for title, name, options in (("no slow link", "calm", []),
                                     ("every node keeps its share", "slow-link", ["--disable", "slow-relief"]),
                                     ("shares follow capacity", "slow-link", [])):
            workload, record = self.options.out / name, self.options.out / "slow-link.json"
            self.call(self.latecomer, "workload", name, workload, "--ranks", 256, "--steps", 4, "--time-scale", 8)
            self.call(self.latecomer, "sim", workload, "--machine", machine, "--record", record, *options)
            run = json.loads(record.read_text())
            relieved = "".join(f"    node {node} relieved: {reason}"
                               for node, reason in zip(run["relieved"]["node"], run["relieved"]["reason"]))
            print(f"{title:<28} {run['summary']['exposed_us'] / 1e3:.1f} ms{relieved}", flush=True)

    def report(self, contenders):
        heading("5. The report")
        # Noting every message's path costs time, so the runs above went without.
        self.play(replace(contenders[0], env={"LATECOMER_PATHS": self.options.out / "paths"}), NODES)
        page = self.options.out / "report.html"
        done = self.call(self.latecomer, "report", "-o", page, *map(self.record_of, contenders), check=False)
        if done.returncode != 0:
            say(f"There is none: {done.stderr}")
            return
        say("Open this for the step times, who was late, and the way that pieces of the vector took:")
        print(f"\n    {page.resolve().as_uri()}")


def print_times(contenders, runs):
    def cell(summaries):
        ms = [each["exposed_us"] / 1e3 for each in summaries]
        return f"{statistics.median(ms):.1f} ms" + (f" ({min(ms):.1f} to {max(ms):.1f})" if len(ms) > 1 else "")

    rounds = len(next(iter(runs.values())))
    corner = f"median of {rounds} runs" if rounds > 1 else "one run"
    print(f"\n{corner:<28}", *(f"{title:<25}" for title in LAYOUTS.values()), "sums")
    for each in contenders:
        inexact = any(run["inexact"] for nodes in LAYOUTS for run in runs[each.name, nodes])
        print(f"{each.name:<28}", *(f"{cell(runs[each.name, nodes]):<25}" for nodes in LAYOUTS),
              "rounded" if inexact else "exact")
    print()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    parser.add_argument("--out", type=Path, default=ROOT / "build/demo", help="for the report")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--rounds", type=int, default=MOST_ROUNDS)
    demo = Demo(parser.parse_args())
    contenders = demo.late_rank()
    demo.same_bits()
    demo.lost_rank()
    demo.slow_link()
    demo.report(contenders)


if __name__ == "__main__":
    main()

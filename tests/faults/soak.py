#!/usr/bin/env python3
"""Looks for false alarms: the MD step on starved cores and saturated links, with no faults.

Every rank keeps a thread spinning. Choose the cores with taskset.
"""

import argparse
import ctypes
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from history import History
from job import HANG_S
from scenarios import Plan
from trial import netlab, run_trial

_PR_CAPBSET_DROP, _CAP_SYS_NICE = 24, 23


def deny_priority_to_children():
    """The cross traffic, which is this process's own, keeps its priority."""
    if ctypes.CDLL(None).prctl(_PR_CAPBSET_DROP, _CAP_SYS_NICE, 0, 0, 0) != 0:
        sys.exit("Cannot drop CAP_SYS_NICE.")


def hangs(history):
    """The limit is for each recorded call, and for all that follows a vote to stop."""
    for process in history.processes.values():
        for member in process.members.values():
            voted_at = min((call.started for call in member.calls if call.vote), default=process.exited)
            waits_s = [process.exited - voted_at, *(call.returned - call.started for call in member.calls)]
            if any(wait_s > HANG_S for wait_s in waits_s):
                yield f"{member} stood still for over {HANG_S} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build", help="the build folder")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--ranks-per-core", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--link-mbit-s", type=int, default=100)
    parser.add_argument("--unprivileged", action="store_true",
                        help="the job may not raise the priority of its threads, like most users'")
    options = parser.parse_args()
    if obstacle := netlab.why_unavailable():
        sys.exit(f"Cannot run: {obstacle}.")
    if options.unprivileged:
        deny_priority_to_children()
    cores = len(os.sched_getaffinity(0))
    sizes = [-(-options.ranks_per_core * cores // options.nodes)] * options.nodes
    # A step can take half of the time that a job has to stop, so a vote follows each.
    plan = Plan("soak", 1, sizes, True, ["--spin", "--compute-us", 700, "--late-us", 400, "--steps-per-vote", 1],
                stop_after_s=60 * options.minutes, link_mbit_s=options.link_mbit_s)
    folder = Path(tempfile.mkdtemp(prefix="latecomer-soak-"))
    before = os.times()
    report = run_trial(plan, options.build.resolve(), folder)
    after = os.times()
    report.run(hangs, History(folder / "job"))
    # Well under 1 if other programs had the same cores.
    share = (after.children_user + after.children_system) / (after.elapsed - before.elapsed) / cores
    for promise, text in report.violations:
        print(f"VIOLATED {promise}: {text}")
    print(json.dumps({"minutes": options.minutes, "cores": cores, "ranks": sum(sizes),
                      "nodes": options.nodes, "link_mbit_s": options.link_mbit_s,
                      "unprivileged": options.unprivileged, "share_of_the_cores": round(share, 2)}
                     | report.summary() | report.conditions))
    if report.violations:
        sys.exit(f"Histories are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()

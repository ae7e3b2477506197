#!/usr/bin/env python3
"""Refuses the library one thing after another, each time in a job of its own. See README.md."""

import argparse
import collections
import dataclasses
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STORIES = ["join", "short", "long", "requests", "split", "create", "abort", "loss", "rejoin"]
EXTENTS = ["once", "spell", "lasting"]


@dataclasses.dataclass(frozen=True)
class Role:
    ranks: int
    nodes: int
    victim: int
    transport: str = "tcp"


# In the order in which they are given the sites that several of them reach.
ROLES = {
    "leader": Role(4, 3, 0),
    "far-leader": Role(4, 3, 2),
    "member": Role(4, 3, 1),
    "one-node-leader": Role(3, 1, 0),
    "one-node-member": Role(3, 1, 1),
    "libfabric-leader": Role(4, 3, 0, "libfabric:net"),
}


@dataclasses.dataclass(frozen=True)
class Trial:
    role: str
    story: str
    function: str = ""
    stack: str = ""
    frames: tuple = ()
    spared: int = 0
    extent: str = ""


def play(build, trial):
    """Returns the job's exit code and output."""
    role = ROLES[trial.role]
    # The others wait in vain for a rank that fails in start-up, which only those stories try.
    is_hurried = trial.stack and trial.story in ("join", "rejoin")
    settings = {"LATECOMER_TRANSPORT": role.transport, "LATECOMER_PIECE_BYTES": "16384",
                "LATECOMER_STARTUP_TIMEOUT": "1s" if is_hurried else "15s"}
    if role.transport != "tcp":
        settings["ASAN_OPTIONS"] = "detect_leaks=0"
    shortage = [trial.stack, trial.spared, trial.extent] if trial.stack else []
    with tempfile.NamedTemporaryFile() as board:
        argv = [build / "bin/latecomer", "run", "-n", role.ranks, "--emulate-nodes", role.nodes,
                "--bind", "none", "--label", "none", "--", build / "tests/starved_rank", board.name,
                trial.story, role.victim, *shortage]
        job = subprocess.run(list(map(str, argv)), env=os.environ | settings, text=True,
                             errors="replace", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, check=False)
    return job.returncode, job.stdout


def list_calls(build, role, story):
    """A trial for each call that the victim makes when nothing is short."""
    code, output = play(build, Trial(role, story))
    if code != 0 or re.search("^error", output, re.M):
        sys.exit(f"{role}, {story}: the job fails by itself\n" + re.sub("(?m)^call .*\n", "", output))
    earlier = collections.Counter()
    for function, stack, frames in re.findall(r"^call (\w+) (\w+) (.*)", output, re.M):
        yield Trial(role, story, function, stack, tuple(frames.split()), earlier[stack])
        earlier[stack] += 1


def choose(calls, every):
    """The first call of each kind."""
    kind = {"site": lambda call: (call.function, call.frames[0]),
            "stack": lambda call: (call.role, call.stack),
            "call": lambda call: (call.role, call.stack, call.spared)}[every]
    chosen = {}
    for call in calls:
        chosen.setdefault(kind(call), call)
    return list(chosen.values())


def name_frames(build, offsets):
    if not offsets or not shutil.which("addr2line"):
        return " ".join(offsets)
    lines = subprocess.run(["addr2line", "-ie", build / "lib/liblatecomer.so", *offsets],
                           capture_output=True, text=True, check=False).stdout
    return " < ".join(re.findall(r"\bsrc/(\S+:\d+)", lines))


def report(build, trial, output):
    crash = re.findall(r"liblatecomer\.so[.\d]*\(\+0x(\w+)\)", output)
    print(f"FAILED: {trial.role}, {trial.story}: {trial.function} is refused ({trial.extent}), "
          f"as call {trial.spared + 1} from stack {trial.stack}\n"
          f"  refused at {name_frames(build, trial.frames)}\n"
          f"  ended at {name_frames(build, crash)}\n" +
          re.sub(r"(?m)^(\S+\[0x\w+\]|struck)\n", "", output), flush=True)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--every", choices=["site", "stack", "call"], default="site")
    parser.add_argument("--roles", nargs="+", choices=ROLES,
                        default=[name for name, role in ROLES.items() if role.transport == "tcp"])
    parser.add_argument("--stories", nargs="+", choices=STORIES, default=STORIES)
    parser.add_argument("--extents", nargs="+", choices=EXTENTS, default=EXTENTS)
    parser.add_argument("--stack", help="only this one, as a failure names it")
    parser.add_argument("--jobs", type=int, default=12, help="at once; they mostly wait")
    parser.add_argument("--verbose", action="store_true", help="print what each job has said")
    return parser.parse_args()


def main():
    options = parse_options()
    # Every story begins and ends as the first does, so that one is listed in any case.
    calls = [call for role in options.roles for story in dict.fromkeys(["join", *options.stories])
             for call in list_calls(options.build, role, story)]
    trials = [dataclasses.replace(call, extent=extent) for call in choose(calls, options.every)
              for extent in options.extents
              if call.story in options.stories and options.stack in (None, call.stack)]
    print(f"{len(trials)} trials", flush=True)

    def judge(trial):
        began = time.monotonic()
        code, output = play(options.build, trial)
        if code != 0:
            report(options.build, trial, output)
        elif options.verbose:
            print(f"{time.monotonic() - began:.2f} s: {trial}\n{output}", flush=True)
        return "failed" if code != 0 else "struck" if "struck\n" in output else "not reached"

    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = collections.Counter(pool.map(judge, trials))
    print(dict(outcomes))
    # Which calls are made depends a little on timing, but hooks that miss most of them are broken.
    return outcomes["failed"] > 0 or outcomes["struck"] <= outcomes["not reached"]


if __name__ == "__main__":
    sys.exit(main())

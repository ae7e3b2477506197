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

START_UPS = ["allgather", "launcher", "rendezvous", "pmi"]
STORIES = [*START_UPS, "short", "long", "huge", "requests", "split", "create", "mismatch", "abort",
           "loss", "rejoin"]
EXTENTS = ["once", "spell", "lasting"]


@dataclasses.dataclass(frozen=True)
class Role:
    ranks: int
    nodes: int
    victim: int
    settings: str = ""


RECORDING = "SUMMARY=1 DUMP=1 TRACE={folder} PATHS={folder}"
# A site that several of them reach is played by the first. A node's lowest rank runs its engine.
ROLES = {
    "leader": Role(4, 3, 0),
    "member": Role(4, 3, 1),
    "far-leader": Role(4, 3, 2),
    "one-node-leader": Role(3, 1, 0),
    "one-node-member": Role(3, 1, 1),
    "deep-grid": Role(5, 5, 1, "ROW_NODES=2 TREE_RADIX=2"),
    "recording-leader": Role(4, 3, 0, RECORDING),
    "libfabric-leader": Role(4, 3, 0, "TRANSPORT=libfabric:net"),
    "libfabric-stripe": Role(4, 2, 1, "TRANSPORT=libfabric:net ENGINES=2"),
}


@dataclasses.dataclass(frozen=True)
class Trial:
    role: str
    story: str
    function: str = ""
    frames: tuple = ()
    spared: int = 0
    extent: str = ""

    @property
    def call(self):
        return f"{self.function} {','.join(self.frames)},"


def environment_of(trial, folder):
    # The others wait in vain for a rank that fails in start-up, which only these stories try.
    is_hurried = trial.function and trial.story in (*START_UPS, "rejoin")
    settings = ["PIECE_BYTES=16384", "STARTUP_TIMEOUT=" + ("1s" if is_hurried else "10s"),
                *ROLES[trial.role].settings.split()]
    environment = dict(f"LATECOMER_{each}".format(folder=folder).split("=", 1) for each in settings)
    if "libfabric" in trial.role:
        environment["ASAN_OPTIONS"] = "detect_leaks=0"
    return os.environ | environment | {"MALLOC_PERTURB_": "165"}


def play(build, trial):
    """Returns the job's exit code and output."""
    role = ROLES[trial.role]
    shortage = [trial.call, trial.spared, trial.extent] if trial.function else []
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile() as board:
        argv = [build / "bin/latecomer", "run", "-n", role.ranks, "--emulate-nodes", role.nodes,
                "--bind", "none", "--label", "none", "--", build / "tests/starved_rank", board.name,
                trial.story, role.victim, *shortage]
        job = subprocess.run(list(map(str, argv)), env=environment_of(trial, folder), text=True,
                             errors="replace", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, check=False)
    # A launcher rightly ends a job in which a rank could not finish its PMI session.
    is_excused = "MPI is waiting for all ranks" in job.stdout
    # It also exits with 1 if the recording could not go on after a rejoin, though no rank has failed.
    is_excused |= (job.returncode == 1 and not re.search("exited with|killed by", job.stdout)
                   and re.search(r"cannot write \S+/rejoined-.* cut short", job.stdout) is not None)
    is_excused &= "wrong:" not in job.stdout
    return 0 if is_excused else job.returncode, job.stdout


def list_calls(build, control):
    """The calls that the victim makes when nothing is short."""
    code, output = play(build, control)
    if code != 0 or re.search("^error", output, re.M):
        sys.exit(f"{control} fails by itself:\n" + re.sub("(?m)^call .*\n", "", output))
    return [dataclasses.replace(control, function=function, frames=tuple(frames.split(",")))
            for function, frames in re.findall(r"^call (\w+) (.*),", output, re.M)]


def choose(listings, every):
    """The first call of each kind."""
    chosen = {}
    for calls in listings:
        earlier = collections.Counter()
        for call in calls:
            if every == "site":
                chosen.setdefault(call.frames[0], dataclasses.replace(call, frames=call.frames[:1]))
                continue
            call = dataclasses.replace(call, spared=earlier[call.frames])
            # There, the same failure must reach the others in another way.
            by_allgather = call.story == "allgather"
            chosen.setdefault((call.role, by_allgather, call.frames, call.spared), call)
            earlier[call.frames] += every == "call"
    return list(chosen.values())


def name_frames(build, offsets):
    if not offsets or not shutil.which("addr2line"):
        return " ".join(offsets)
    lines = subprocess.run(["addr2line", "-ie", build / "lib/liblatecomer.so", *offsets],
                           capture_output=True, text=True, check=False).stdout
    return " < ".join(re.findall(r"\bsrc/(\S+:\d+)", lines))


def report(build, trial, output):
    crash = re.findall(r"liblatecomer\.so[.\d]*\(\+0x(\w+)\)", output)
    print(f"FAILED: {trial.role}, {trial.story}: {trial.extent}, after {trial.spared} were spared: "
          f"{trial.call}\n"
          f"  refused at {name_frames(build, trial.frames)}\n"
          f"  ended at {name_frames(build, crash)}\n" +
          re.sub(r"(?m)^(\S+\[0x\w+\]|struck)\n", "", output), flush=True)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--every", choices=["site", "stack", "call"], default="site")
    parser.add_argument("--roles", nargs="+", choices=ROLES,
                        default=[name for name in ROLES if "libfabric" not in name])
    parser.add_argument("--stories", nargs="+", choices=STORIES, default=STORIES)
    parser.add_argument("--extents", nargs="+", choices=EXTENTS, default=EXTENTS)
    parser.add_argument("--call", default="", help="a regular expression for how they must begin")
    parser.add_argument("--jobs", type=int, default=16, help="at once; they mostly wait")
    parser.add_argument("--verbose", action="store_true", help="print what each job has said")
    return parser.parse_args()


def main():
    options = parse_options()
    # Every story begins and ends as one of the first two, so those are listed in any case.
    controls = [Trial(role, story) for role in options.roles
                for story in dict.fromkeys([*START_UPS[:2], *options.stories])]
    with ThreadPoolExecutor(4) as pool:
        listings = list(pool.map(lambda control: list_calls(options.build, control), controls))
    trials = [dataclasses.replace(call, extent=extent) for call in choose(listings, options.every)
              for extent in options.extents
              if call.story in options.stories and re.match(options.call, call.call)]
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
    return outcomes["failed"] > 0 or 3 * outcomes["struck"] <= outcomes["not reached"]


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Shows in which functions the engines' busy turns spend their time. Other options go to engine_costs.py.

Sampling misleads here, since nearly all turns are empty and an interrupted one is more likely to find a message.
So this builds the library with a hook at every entry and return (call_log.cpp). The hooks' own time is taken out, but
no two cache misses overlap across them, so the total is about a quarter too high. It includes the provider's time,
and the stale turns that fit.py leaves out.
"""

import argparse
import bisect
import re
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import engine_costs
import job
import numpy as np

HERE = Path(__file__).resolve().parent
RETURN_BIT = 1 << 31
# So long a stretch between two hooks has lost its core.
LONGEST_STRETCH_US = 30
# Of the stretches, which are mostly next to nothing.
HOOK_PERCENTILE = 15

Stack = tuple[str, ...]


def build_with_hooks(build: Path) -> Path:
    """A folder that serves as a build: the command finds its library beside itself."""
    folder, source = build / "with-hooks", HERE.parents[1]
    (folder / "bin").mkdir(parents=True, exist_ok=True)
    hooks = folder / "call_log.o"
    configure: list[str | Path] = ["cmake", "-S", source, "-B", folder, "-G", "Ninja", "-DLATECOMER_BUILD_TOOLS=OFF"]
    commands: list[list[str | Path]] = [
        ["c++", "-std=c++20", "-O2", "-fPIC", "-fvisibility=hidden", f"-I{source}/src", f"-I{source}/include",
         "-c", HERE / "call_log.cpp", "-o", hooks],
        configure,  # Its trials would not link with these flags.
        [*configure, "-DCMAKE_CXX_FLAGS=-fno-lto -p -mfentry -minstrument-return=call",
         f"-DCMAKE_SHARED_LINKER_FLAGS={hooks} -Wl,--wrap=lc_turn_begins,--wrap=lc_turn_ends"],
        ["ninja", "-C", folder, "latecomer"]]
    for command in commands:
        subprocess.run(command, check=True, stdout=sys.stderr)
    shutil.copy(build / "bin/latecomer", folder / "bin")
    shutil.copytree(build / "rig", folder / "rig", dirs_exist_ok=True)
    return folder


def short_name(symbol: str) -> str:
    name = symbol.replace("(anonymous namespace)::", "").replace("non-virtual thunk to ", "")
    while (shorter := re.sub(r"<[^<>]*>", "", name)) != name:
        name = shorter
    return "::".join(name.split("(")[0].split("::")[-2:])


def functions_of(library: Path) -> tuple[list[int], list[str]]:
    lines = subprocess.check_output(["nm", "-nC", "--defined-only", library], text=True).splitlines()
    rows = [row for line in lines if (row := line.split(" ", 2))[1] in "tTW"]
    return [int(row[0], 16) for row in rows], [short_name(row[2]) for row in rows]


def read_turns(path: Path) -> tuple[list[np.ndarray], int, float]:
    """The notes of each turn after the warm-up, the number of steps, and the microseconds of a tick."""
    log = np.genfromtxt(path, delimiter=",", names=True, max_rows=10_000)
    names = log.dtype.names or ()
    events = names[names.index("send_control"):names.index("own_work") + 1]
    words, at, turns, ends = np.fromfile(f"{path}.calls", np.uint64), 0, [], []
    while at < len(words):
        first = at + 1 + len(events)
        turns.append(words[first:first + int(words[at])])
        if words[at + 1 + events.index("vector_commit")]:
            ends.append(len(turns))
        at = first + int(words[at])
    ends = ends[engine_costs.WARMUP_STEPS:]
    return turns[ends[0]:ends[-1]], len(ends) - 1, np.ptp(log["end_ns"]) / np.ptp(log["end_ticks"]) / 1e3


def show(path: Path, library: Path, least_us: float) -> None:
    addresses, names = functions_of(library)
    turns, steps, tick_us = read_turns(path)
    stretches = [np.diff(notes.astype(np.uint32)) * tick_us for notes in turns]
    hook_us = np.percentile(np.concatenate(stretches), HOOK_PERCENTILE)
    whole: dict[Stack, float] = defaultdict(float)
    own: dict[Stack, float] = defaultdict(float)
    calls: dict[Stack, float] = defaultdict(float)
    for notes, times in zip(turns, stretches, strict=True):
        stack: Stack = ()
        for caller, us in zip((notes[:-1] >> np.uint64(32)).tolist(), times, strict=True):
            name = names[bisect.bisect(addresses, caller & ~RETURN_BIT) - 1]
            if not caller & RETURN_BIT:
                stack += (name,)
                calls[stack] += 1 / steps
            elif name in stack:
                stack = stack[:-1 - stack[::-1].index(name)]
            own[stack] += max(0, us - hook_us) / steps if us < LONGEST_STRETCH_US else 0
    for stack, us in own.items():
        for depth in range(1, len(stack) + 1):
            whole[stack[:depth]] += us
    print(f"\n{path.stem}, in a step:\n{'us':>8}{'own':>8}{'calls':>8}")
    for stack in sorted(whole, key=lambda some: [(-whole[some[:end + 1]], name) for end, name in enumerate(some)]):
        if whole[stack] >= least_us:
            print(f"{whole[stack]:8.1f}{own[stack]:8.1f}{calls[stack]:8.1f}{' ' * len(stack)}{stack[-1]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=job.DEFAULT_BUILD)
    parser.add_argument("--least-us", type=float, default=5, help="of a step, for a function to be shown")
    options, others = parser.parse_known_args()
    build = build_with_hooks(options.build)
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([HERE / "engine_costs.py", "--build", build, "--turns", folder, *others],
                       check=True, stdout=subprocess.DEVNULL)
        for path in sorted(Path(folder).glob("turns-*.csv")):
            show(path, build / "lib/liblatecomer.so", options.least_us)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Shows that the pause test can fail: plants one bug at a time in the library, and expects it to be caught."""

import argparse
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from planting import compile_planted

# What is broken: the file, some of its text, and what replaces that.
BUGS = {
    "a part of a shared result is placed by the previous entry": (
        "runtime/input_stager.cpp", "slot.result = slot.result_loan.address + (shared ? operation.first * size : 0);",
        "slot.result = shared && operation.first > 0"
        "  ? memory_.slot(seq - 1).result + memory_.entry(seq - 1, 0).operation.bytes() : slot.result_loan.address;"),
    "a result's block is lent again before every rank has copied it": (
        "runtime/input_stager.cpp", "bytes, seq, over_for_all(), shared", "bytes, seq, over_for_engine(), shared"),
    "two openers lend blocks at once": ("runtime/input_stager.cpp", "await_earlier_openers(seq);", ""),
    "an entry is published before its input is named": (
        "runtime/input_stager.cpp", "entry.input = input;", "entry.seq.store(seq); entry.input = input;"),
    "a halo's table is reused before every rank has read it": (
        "runtime/input_stager.cpp", "bytes, seq, over_for_all()).address", "bytes, seq, over_for_engine()).address"),
    "a halo's blocks are dropped at the commit": (
        "runtime/comm_driver.cpp", "memory_.completed_by_all(); if (halo_blocks_", "seq - 1; if (halo_blocks_"),
    "a slot's earlier operation counts as copied": (
        "runtime/result_copier.cpp", "if (posted.copied_pieces == 0) copied = {};", ""),
    "a piece is marked as stored before it is": (
        "shm/op_state.cpp", "const auto bytes = operation().call.gathers()",
        "if (is_result) memory_.slot(seq()).stored.set(piece); const auto bytes = operation().call.gathers()"),
}
# These need an abort during one particular pause, and take minutes to find.
RARE_BUGS = {
    "an output is ready on a frozen node": (
        "runtime/result_copier.cpp", "has_pieces(posted)) && !memory_.ledger().frozen()", "has_pieces(posted))"),
    "a rank decides alone while the ledger closes": (
        "shm/small_exchange.cpp", "decide_alone(self_, seq))", "decide_alone(self_, seq) || !memory_.ledger().frozen())"),
}


def link_command(build):
    commands = subprocess.check_output(["ninja", "-C", build, "-t", "commands", "latecomer"], text=True)
    return shlex.split(next(part for part in re.split("&&|\n", commands) if " -shared " in part))


def hunt(name, options):
    with tempfile.TemporaryDirectory() as folder:
        _, planted = compile_planted(options.build, *(BUGS | RARE_BUGS)[name], folder)
        link = link_command(options.build)
        library = Path(folder, "planted.so")
        output = link.index("-o")
        link[output + 1:output + 2] = library, planted, "-Wl,--allow-multiple-definition"
        subprocess.run(link, cwd=options.build, check=True)
        start = time.monotonic()
        run = subprocess.run([options.build / "tests/pause_test", "--seeds", str(options.seeds), "--jobs", "6"],
                             env={**os.environ, "LD_PRELOAD": library}, text=True, capture_output=True)
    caught = re.search("FAILED (seed .*)", run.stderr)
    print(f"{name}: {caught[1] if caught else 'NOT CAUGHT'} ({time.monotonic() - start:.0f} s)", flush=True)
    return bool(caught)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build-pauses", help="with pause_test built")
    parser.add_argument("--seeds", type=int, default=1000, help="how long to look")
    parser.add_argument("--rare", action="store_true", help="plant the bugs that take long to find")
    options = parser.parse_args()
    names = RARE_BUGS if options.rare else BUGS
    with ThreadPoolExecutor(4) as pool:
        sys.exit(not all(list(pool.map(lambda name: hunt(name, options), names))))


if __name__ == "__main__":
    main()

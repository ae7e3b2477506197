#!/usr/bin/python3
"""Sends every sort of double through every collective, over slow links whose paths keep stalling.

Slow links are where pieces are packed and relayed. Each rank derives all ranks' inputs from the seed,
and compares its result, bit for bit, with one computed here in exact arithmetic. Needs root.
"""

import argparse
import itertools
import math
import random
import sys
import threading
from fractions import Fraction
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

from shaped_lab import ShapedLab  # noqa: E402

PERIOD = 521
SPECIAL = np.array([0, 1, 2**52 - 1, 2**52, 0x7FE << 52 | 2**52 - 1, 0x7FF << 52, 0x7FF << 52 | 1,
                    2**63 - 1], np.uint64)
# The lowest exponent field, and how many there are.
EXPONENTS = [(1020, 3), (1000, 8), (1000, 9), (0, 1), (0, 7), (2040, 7), (2041, 7), (0, 2048)]


def draw_inputs(rng, ranks):
    """Two periods for each rank, of different sorts: one for each part of its vector."""
    shape, parts = (ranks, PERIOD), []
    for _ in range(2):
        lowest, count = EXPONENTS[rng.integers(len(EXPONENTS))]
        bits = (rng.integers(lowest, lowest + count, shape, np.uint64) << np.uint64(52)
                | rng.integers(0, 2**52, shape, np.uint64))
        odd = rng.random(shape) < rng.choice([0, 0, 0.01, 0.1, 1])
        bits = np.where(odd, rng.choice(SPECIAL[:rng.choice([1, 4, 8])], shape), bits)
        parts.append(bits | rng.integers(0, 2, shape, np.uint64) << np.uint64(63))
    return np.hstack(parts).view(np.float64)


def signed(value):
    return value, math.copysign(1, value)


def reduced(values, op):
    if any(map(math.isnan, values)):
        return math.nan
    if op != "sum":
        return {"min": min, "max": max}[op](values, key=signed)
    if infinite := set(filter(math.isinf, values)):
        return infinite.pop() if len(infinite) == 1 else math.nan
    if not any(values):
        return max(values, key=signed)
    total = sum(map(Fraction, values))
    try:
        return float(total)
    except OverflowError:
        return math.inf if total > 0 else -math.inf


def play_call(world, rng):
    """Returns what was called, what came back, and what should have."""
    inputs = draw_inputs(rng, world.size)
    count = int(rng.integers(132_000, 200_000)) // world.size * world.size
    places = np.arange(count) % PERIOD + PERIOD * (np.arange(count) > rng.integers(count))
    mine, root = inputs[world.rank][places], int(rng.integers(world.size))
    op = str(rng.choice(["sum", "sum", "min", "max"]))
    total = np.array([reduced(column, op) for column in inputs.T.tolist()])[places]
    if rng.random() < 0.5:
        private, mine = mine, world.empty(count)
        mine[:] = private
    part = count // world.size
    forms = {
        "allreduce": lambda: (world.allreduce(mine, op), total),
        "in place": lambda: (world.allreduce(mine, op, out=mine), total),
        "shared": lambda: (world.allreduce_shared(mine, op), total),
        "reduce": lambda: (world.reduce(mine, op, root=root), total if world.rank == root else None),
        "scatter": lambda: (world.reduce_scatter(mine, op), total[world.rank * part:][:part]),
        "broadcast": lambda: (world.broadcast(mine, root), inputs[root][places]),
        "allgather": lambda: (world.allgather(mine[:part]), inputs[:, places[:part]]),
    }
    form = rng.choice(list(forms))
    return f"{form}, {op}", *forms[form]()


def play_rank(options):
    sys.path.insert(0, str(options.build / "python"))
    import latecomer

    rng = np.random.default_rng(options.seed)
    with latecomer.init() as world:
        for number in range(options.calls):
            name, got, expected = play_call(world, rng)
            if expected is not None and got.tobytes() != expected.tobytes():
                sys.exit(f"WRONG: call {number} ({name}) on rank {world.rank}")
        if world.rank == 0:
            print(f"{options.calls} calls on {world.size} ranks were right")


def stall_paths(lab, seed, over):
    """One at a time, and too briefly to be allowed to cause an error."""
    dice = random.Random(seed)
    for count in itertools.count():
        if over.wait(2):
            return print(f"{count} stalls")
        first, second = dice.sample(range(len(lab.workers)), 2)
        cut = lab.cut([first], [second], both_ways=dice.random() < 0.6)
        over.wait(dice.uniform(0.1, 1.1))
        lab.heal(cut)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--calls", type=int, default=500)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=1)
    parser.add_argument("--as-rank", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.as_rank:
        return play_rank(options)
    over = threading.Event()
    with ShapedLab(options.nodes, mbit=300) as lab:
        staller = threading.Thread(target=stall_paths, args=(lab, options.seed, over))
        staller.start()
        try:
            return lab.run_job(options.ranks_per_node, [sys.executable, *sys.argv, "--as-rank"],
                               options.build / "bin/latecomer", {"LATECOMER_PIECE_BYTES": "32768"})
        finally:
            over.set()
            staller.join()


if __name__ == "__main__":
    sys.exit(main())

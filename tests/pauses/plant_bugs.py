#!/usr/bin/env python3
"""Shows that the pause test can fail: plants one bug at a time in the library, and expects it to be caught."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from planting import link_planted

# What a rank then finds. The kinds are those of Shape in call.hpp.
WRONG_VALUE = r"word \d+ of \d+ is .* in a call of kind "
WRONG_VECTOR = WRONG_VALUE + "[0-6] "
WRONG_SHARED_RESULT = WRONG_VALUE + "1 "
WRONG_HALO = WRONG_VALUE + "8 "
DISAGREEMENT = r"from \d+ to \d+ calls succeeded"

# What is broken: the failure that it must cause, the file, some of its text, and what replaces that.
BUGS = {
    "a part of a shared result is placed by the previous entry": (
        WRONG_SHARED_RESULT,
        "runtime/input_stager.cpp", "slot.result = slot.result_loan.address + (shared ? operation.first * size : 0);",
        "slot.result = shared && operation.first > 0"
        "  ? memory_.slot(seq - 1).result + memory_.entry(seq - 1, 0).operation.bytes() : slot.result_loan.address;"),
    "a result's block is lent again before every rank has copied it": (
        WRONG_VECTOR, "runtime/input_stager.cpp", "bytes, seq, over_for_all(), shared", "bytes, seq, over_for_engine(), shared"),
    "two openers lend blocks at once": (WRONG_VECTOR, "runtime/input_stager.cpp", "await_earlier_openers(seq);", "{}"),
    "an entry is published before its input is named": (
        WRONG_VALUE, "runtime/input_stager.cpp", "entry.input = input;", "entry.seq.store(seq); entry.input = input;"),
    "an outbox is lent again before its peers have read it": (
        WRONG_HALO, "runtime/scripts/exchanges.cpp", "memory_.completed_by_all(latest_[takes_turns ? 1 : 0])",
        "takes_turns ? 0 : memory_.rank_state(group_.local_index()).completed.load()"),
    "a long crate is dropped at the commit": (
        WRONG_HALO, "runtime/scripts/frame_carrier.cpp", "seq <= memory.completed_by_all(seq)", "true"),
    "a slot's earlier operation counts as copied": (
        WRONG_VECTOR, "runtime/result_copier.cpp", "if (posted.copied_pieces == 0) copied = {};", ""),
    "a piece is marked as stored before it is": (
        WRONG_VECTOR, "shm/op_state.cpp", "std::optional<uint32_t> bytes;",
        "if (makes_result(fold)) memory_.slot(seq()).stored.set(piece); std::optional<uint32_t> bytes;"),
    "an agreement's message counts before its body is in place": (
        WRONG_VALUE, "runtime/scripts/comm_player.cpp",
        "copy_bytes(body, admission.room.data()); player_.finish(admission.claim, admission.outcome);",
        "player_.finish(admission.claim, admission.outcome); copy_bytes(body, admission.room.data());"),
}
# These break rules of models/slot.pml, and are hunted with --slots.
SLOT_BUGS = {
    "a take is finished before it is made": (
        WRONG_VALUE, "shm/local_reducer.cpp", "const Checksum digest = [&] {",
        ("queue.finish(*number, digest_of(memory_.body_key(), landed)); copy_bytes(landed, place); return take;"
         "const Checksum digest = [&] {")),
    "the slot is hashed, and not the copy": (
        WRONG_VALUE, "shm/local_reducer.cpp", "copy_and_digest(memory_.body_key(), landed, place, cache_path)",
        "(copy_bytes(landed, place), digest_of(memory_.body_key(), landed))"),
    "a damaged body counts as sound": (
        WRONG_VALUE, "net/fabric/link_keeping.cpp", "of_copy != entry.body_digest", "false"),
}
# These are hunted with LATECOMER_SCRIPTS set, and so also show that its jobs reach the scripts.
SCRIPT_BUGS = {
    "a row's piece may be copied out before it is made": (
        WRONG_VECTOR, "script/player.cpp", "addends_.clear();",
        "if (row.yields_result()) play.buffers->keep(row, {}); addends_.clear();"),
    "a row's piece may be copied out before it has arrived": (
        WRONG_VECTOR, "script/player.cpp", "const Outcome outcome{head.content, *place, head.ranks};",
        "const Outcome outcome{head.content, *place, head.ranks}; if (row.yields_result()) play.buffers->keep(row, outcome);"),
}
# These need an abort during one particular pause, and take minutes to find.
RARE_BUGS = {
    "an output is ready on a frozen node": (
        WRONG_VECTOR, "runtime/result_copier.cpp", "has_pieces(posted)) && !memory_.ledger().frozen()", "has_pieces(posted))"),
    "a rank decides alone while the ledger closes": (
        DISAGREEMENT,
        "shm/small_exchange.cpp", "decide_alone(self_, seq))", "decide_alone(self_, seq) || !memory_.ledger().frozen())"),
}


def hunt(name, options):
    """A race may also crash a job, but so may a broken set-up: only the failure that is named for it is a catch."""
    symptom, *change = (BUGS | SLOT_BUGS | SCRIPT_BUGS | RARE_BUGS)[name]
    command = [options.build / "tests/pause_test", "--seeds", str(options.seeds), "--jobs", "6", "--most-failures", "100"]
    if name in SLOT_BUGS:
        command.append("--slots")
    library = (options.build / "lib/liblatecomer.so").resolve()
    caught, others = None, []
    with tempfile.TemporaryDirectory() as folder:
        environment = {**os.environ, "LD_PRELOAD": link_planted(options.build, f"lib/{library.name}", change, folder)}
        if name in SCRIPT_BUGS:
            environment["LATECOMER_SCRIPTS"] = "short,long"
        start = time.monotonic()
        with subprocess.Popen(command, env=environment, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as run:
            for line in run.stderr:
                if caught := re.search(f"FAILED (seed .*{symptom}.*)", line):
                    break
                others += re.findall("FAILED (seed .*)", line)
            run.kill()
    print(f"{name}: {caught[1] if caught else 'NOT CAUGHT'} ({time.monotonic() - start:.0f} s)",
          *(f"  not counted: {other}" for other in others[:5]), sep="\n", flush=True)
    return bool(caught)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build-pauses", help="with pause_test built")
    parser.add_argument("--seeds", type=int, default=1000, help="how long to look")
    parser.add_argument("--rare", action="store_true", help="plant the bugs that take long to find")
    options = parser.parse_args()
    names = RARE_BUGS if options.rare else SLOT_BUGS | SCRIPT_BUGS | BUGS
    with ThreadPoolExecutor(4) as pool:
        sys.exit(not all(list(pool.map(lambda name: hunt(name, options), names))))


if __name__ == "__main__":
    main()

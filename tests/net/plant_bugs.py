#!/usr/bin/env python3
"""Shows that the tests of kept bodies can fail: plants one bug at a time, and expects the test that is named to fail."""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from planting import link_planted

KEEPING = "net/fabric/link_keeping.cpp"

# What is broken: the test of landed_test.cpp, the file, some of its text, and what replaces that.
BUGS = {
    "a body is acknowledged as it lands": (
        "AreAcknowledgedOnlyUpToTheFirstThatIsNotSettled",
        KEEPING, "take_serial(trailer);", "take_serial(trailer); withheld_serials_ = {};"),
    "a damaged body is acknowledged": (
        "ThatAreDamagedAreSentAgain",
        KEEPING, "entry.stage = Stage::kDamaged;", "entry.stage = Stage::kDamaged; withheld_serials_ = {};"),
    "a request for an acknowledgement is forgotten": (
        "AreAcknowledgedAtOnceIfThatWasAskedForMeanwhile",
        KEEPING, "if (owes_requested_acknowledgement()) send_notes();", ""),
    "a slot is granted again while its body is kept": (
        "KeepTheirSlotsWhileOthersComeAndGo",
        KEEPING, "take_serial(trailer);", "take_serial(trailer); station_.grants.end(slot);"),
    "a grant outlasts its write": (
        "IgnoreAMarkThatComesAgain",
        KEEPING, "take_serial(trailer);", "take_serial(trailer); station_.grants.set_landing(slot, {});"),
    "the trailer is read again": (
        "AreJudgedByTheTrailerThatCameWithThem", KEEPING, "of_copy != entry.body_digest",
        "of_copy != ((const Header*)station_.grants.trailer_in(entry.slot))->body_digest"),
    "the detour's copy is used while a rank has the place": (
        "ShareNoPlaceWithTheDetourAndUseItsCopyOnlyIfDamaged",
        KEEPING, "|| entry.stage == Stage::kInSlot) return;", ") return;"),
    "a frame that was kept is delivered again": (
        "ThatHaveEndedGetNoCopyFromTheDetour", KEEPING, "inbox_.settle(entry.frame);", ""),
    "a copy that was set aside is delivered": (
        "ThatEndWhileTheDetoursCopyIsUnderWayGetNone",
        "net/fabric/inbox.cpp", "bodies_on_detour_.erase(id) == 0", "bodies_on_detour_.erase(id) == 2"),
}


def hunt(name, build):
    test, *change = BUGS[name]
    with tempfile.TemporaryDirectory() as folder:
        program = link_planted(build, "net_test", change, folder)
        run = subprocess.run([program, f"--gtest_filter=Landings.{test}"], text=True, capture_output=True, check=False)
    caught = f"[  FAILED  ] Landings.{test}" in run.stdout
    print(f"{name}: {test if caught else 'NOT CAUGHT'}", flush=True)
    return caught


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build", help="with net_test built")
    options = parser.parse_args()
    with ThreadPoolExecutor(3) as pool:
        sys.exit(not all(list(pool.map(lambda name: hunt(name, options.build), BUGS))))


if __name__ == "__main__":
    main()

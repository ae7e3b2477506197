#!/usr/bin/env python3
"""Shows that the tests of the player can fail: plants one bug at a time, and expects it to be caught."""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from planting import link_planted

BUGS = {
    "a row does not wait for what it needs": ("if (!play.board.is_done(row.needs[done]) &&", "if (false &&"),
    "a fold does not wait for the inputs": ("!row.reads_inputs() || play.buffers->has_inputs(row)", "true"),
    "a sum counts on a frozen node": ("if (row.reduces() && ledger_.frozen()) return false;", ""),
    "commits overtake each other": ("return ledger_.committed() + 1 == play.seq;", "return true;"),
    "votes overtake each other": ("promises.voted + 1 == play.seq &&", ""),
    "the window holds too many results": (
        "ledger_.acknowledge(play.seq, play.operation.small_result_bytes())", "ledger_.acknowledge(play.seq)"),
    "a result is not recorded": ("|| !play.script->votes()", ""),
    "a copy is dropped while another may fail": ("Answer::kUnwanted : Answer::kLater", "Answer::kUnwanted : Answer::kUnwanted"),
    "another call's message is taken": ("if (progress->play.operation != head.operation) return {Answer::kOtherCall};", ""),
    "a damaged body blocks its row": ("claim.play().board.release(claim.id);", ""),
    "an addend is not sent again to the stand-in": ("if (row.action == Action::kNotice) send_from_board(", "if (false) send_from_board("),
    "a root does not count the ranks": ("row.action == Action::kRound && count_ranks(play, row) != row.ranks", "false"),
    "a stand-in forgets the rows that it has passed": ("std::ranges::fill(progress.passed, 0);", ""),
    "a message that nobody needs outlives its play": ("if (!closes || !row.is_message()) return true;", "return true;"),
    "a notice outlives its play": ("return !closes || close_notices(play);", "return true;"),
}


def is_caught(name, build):
    with tempfile.TemporaryDirectory() as folder:
        program = link_planted(build, "tests/script_test", ("script/player.cpp", *BUGS[name]), folder)
        run = subprocess.run([program, "--gtest_fail_fast", "--gtest_filter=TwoNodes.*:Player.ANodeThatIsOut*:Player.SumsRightWho*"],
                             capture_output=True, check=False)
    print(f"{name}: {'caught' if run.returncode else 'NOT CAUGHT'}", flush=True)
    return run.returncode != 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="build", help="with script_test built")
    build = parser.parse_args().build.resolve()
    with ThreadPoolExecutor(4) as pool:
        sys.exit(not all(list(pool.map(lambda name: is_caught(name, build), BUGS))))


if __name__ == "__main__":
    main()

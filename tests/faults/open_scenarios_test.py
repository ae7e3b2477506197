"""Scenarios whose seeds show a bug that is still open."""

import re
import sys
import unittest
from pathlib import Path

from open_bugs import SpoiledSetUp, expected_to_fail, promise
from programs import BIN, ProgramTest, run

# The checks that a busy machine can fail. No other is excused.
OF_TIME = {"verdict_arrives", "doubt_is_confined", "deadline", "no_false_alarm", "identity", "blame_is_exact",
           "shrink", "nobody_waits", "refusals_are_prompt", "leaving", "start_up"}


class OpenScenarios(ProgramTest):
    @expected_to_fail
    def test_errors_are_agreed_after_neighbouring_nodes_turn_deaf(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        played = run("env", f"TMPDIR={self.scratch}", sys.executable, "-B", Path(__file__).with_name("drive.py"),
                     "--build", BIN.parent, "--only", "false_accusers", "--seed", 6)
        self.assertIn('"trials": 1', played.stdout, played.stderr)
        broken = set(re.findall(r"^  (\w+): ", played.stdout, re.MULTILINE))
        self.assertLessEqual(broken - {"output", "conditions", "histories", "replay"}, OF_TIME, played.stdout)
        self.assertNotRegex(played.stdout, r"have different verdicts|got status 0 from lc_comm_shrink|got status \d+ for")
        promise("verdict_arrives" not in broken, "the majority's errors were not agreed")
        if played.returncode != 0:
            raise SpoiledSetUp(played.stdout)


if __name__ == "__main__":
    unittest.main()

"""Scenarios whose seeds show a bug that is still open."""

import sys
import unittest
from pathlib import Path

from open_bugs import SpoiledSetUp, expected_to_fail, promise
from programs import BIN, ProgramTest, run


class OpenScenarios(ProgramTest):
    @expected_to_fail
    def test_errors_are_agreed_after_neighbouring_nodes_turn_deaf(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        played = run("env", f"TMPDIR={self.scratch}", sys.executable, "-B", Path(__file__).with_name("drive.py"),
                     "--build", BIN.parent, "--only", "false_accusers", "--seed", 6)
        self.assertIn('"trials": 1', played.stdout, played.stderr)
        promise("verdict_arrives" not in played.stdout, "the majority's errors were not agreed")
        if played.returncode != 0:
            raise SpoiledSetUp(played.stdout)


if __name__ == "__main__":
    unittest.main()

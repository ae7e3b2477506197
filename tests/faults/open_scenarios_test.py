"""Scenarios whose seeds show a bug that is still open."""

import sys
import unittest
from pathlib import Path

from open_bugs import SpoiledSetUp, expected_to_fail, promise
from programs import BIN, ProgramTest, run


class OpenScenarios(ProgramTest):
    @expected_to_fail
    def test_a_loss_is_in_time_though_the_last_heartbeat_has_waited_in_a_new_queue(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        played = run("env", f"TMPDIR={self.scratch}", sys.executable, "-B", Path(__file__).with_name("drive.py"),
                     "--build", BIN.parent, "--only", "narrowed_link_as_the_rest_stop", "--seed", 9300088, "--faults", 6)
        self.assertIn('"trials": 3', played.stdout, played.stderr)
        promise("too late" not in played.stdout, "an error took over 2 s")
        if played.returncode != 0:
            raise SpoiledSetUp(played.stdout)


if __name__ == "__main__":
    unittest.main()

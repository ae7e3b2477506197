"""Bugs of the transports that are still open: see tests/open-bugs.md."""

import os
import subprocess
import sys
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import LATECOMER, ProgramTest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab
import shaped_lab


class OpenBugs(ProgramTest):
    @expected_to_fail
    def test_the_only_rail_with_tcp_may_answer_after_the_verdict_is_due(self):
        tests = subprocess.run([os.environ["LC_NET_TEST"], "--gtest_filter=*OnTwoRails.ASlowOneServes*"],
                               env=os.environ | {"LC_TEST_RAIL_DELAY_MS": "900"},
                               capture_output=True, text=True, check=False)
        if "SKIPPED" in tests.stdout:
            self.skipTest("it needs root and nftables")
        evicted = "cannot connect from" in tests.stdout
        self.assertTrue(evicted or "PASSED  ] 3 tests" in tests.stdout, tests.stdout + tests.stderr)
        promise(not evicted, "a peer was given up, although one rail was sound")

    @expected_to_fail
    def test_pieces_leave_a_slow_card_under_libfabric(self):
        if reason := netlab.why_unavailable():
            self.skipTest(reason)
        workload = self.workload("calm", "--ranks", 6, "--ranks-per-node", 3, "--steps", 12)
        errors = self.scratch / "errors"
        with shaped_lab.ShapedLab(2, mbit=800, rails=2) as lab, open(errors, "w") as stream:
            node = lab.workers[1]
            lab.switch.run(*f"tc qdisc replace dev {node.port_on(1)} root tbf rate 80mbit burst 32k limit 8m".split())
            status = lab.run_job(3, [LATECOMER, "bench", workload, "-w", 0, "--check", "all"], LATECOMER,
                                 {"LATECOMER_TRANSPORT": "libfabric:net", "LATECOMER_ENGINES": "3"},
                                 timeout_s=120, stderr=stream)
            counters = node.run("cat", "/proc/net/dev")
        if "without libfabric" in errors.read_text():
            self.skipTest("it needs libfabric")
        self.assertEqual(status, 0, errors.read_text())
        quick, slow = (int(counters.split(f"eth{rail}:")[1].split()[0]) for rail in (0, 1))
        promise(slow < 0.7 * quick, f"the card of a tenth the rate took {slow} bytes, and the other {quick}")


if __name__ == "__main__":
    unittest.main()

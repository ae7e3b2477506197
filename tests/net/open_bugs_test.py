"""Bugs of the transports that are still open: see docs/known-issues.md."""

import os
import subprocess
import unittest

from open_bugs import expected_to_fail, promise


class OpenBugs(unittest.TestCase):
    @expected_to_fail
    def test_the_only_rail_with_tcp_may_be_far_slower(self):
        tests = subprocess.run([os.environ["LC_NET_TEST"], "--gtest_filter=*OnTwoRails.ASlowOneServes*"],
                               env=os.environ | {"LC_TEST_RAIL_DELAY_MS": "150"},
                               capture_output=True, text=True, check=False)
        if "SKIPPED" in tests.stdout:
            self.skipTest("it needs root and nftables")
        evicted = "cannot connect from" in tests.stdout
        self.assertTrue(evicted or "PASSED  ] 3 tests" in tests.stdout, tests.stdout + tests.stderr)
        promise(not evicted, "a peer was given up, although one rail was sound")


if __name__ == "__main__":
    unittest.main()

"""Bugs of start-up that are still open."""

import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run


class ExitCodeOpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_recording_that_is_cut_short_gives_an_error_code_without_our_launcher(self):
        mount = "mount -t tmpfs -o nr_blocks=2 none $LATECOMER_TRACE && exec $@"
        (self.scratch / "t").mkdir()
        inside = ("env", "-C", self.scratch, "LATECOMER_TRACE=t", "unshare", "--mount", "sh", "-c", mount, "sh")
        if run(*inside, "true").returncode != 0:
            self.skipTest("needs root")
        job = run(*inside, BIN / "example-md", "--lattice", 4, "--steps", 300)
        self.assertIn("final state", job.stdout)
        promise("cut short" not in job.stderr or job.returncode != 0, "there was only a message")


if __name__ == "__main__":
    unittest.main()

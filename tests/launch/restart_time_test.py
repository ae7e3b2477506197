"""How long the launcher takes to bring back a node's ranks."""

import os
import signal
import subprocess
import time
import unittest

from programs import LATECOMER

RANKS = 128
PROMISED_S = 1.5


class RestartsInTime(unittest.TestCase):
    def test_all_ranks_of_a_large_node_with_what_they_have_left(self):
        job = self.enterContext(subprocess.Popen(
            [LATECOMER, "run", "-n", str(RANKS), "--max-restarts", "1", "--label", "none", "--",
             "sh", "-c", "sleep 600 & echo $$; wait"],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.addCleanup(job.kill)
        first = {int(job.stdout.readline()) for _ in range(RANKS)}
        killed_at = time.monotonic()
        for pid in first:
            os.kill(pid, signal.SIGKILL)
        second = {int(job.stdout.readline()) for _ in range(RANKS)}
        self.assertLess(time.monotonic() - killed_at, PROMISED_S)
        self.assertEqual(len(second), RANKS)


if __name__ == "__main__":
    unittest.main()

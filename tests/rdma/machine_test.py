"""The emulated machine itself, scripts/rdma-guest."""

import unittest
from pathlib import Path

from programs import ProgramTest, run

GUEST = Path(__file__).resolve().parents[2] / "scripts/rdma-guest"

# Each change of this setting makes the kernel rewrite code that the busy processors are running.
PATCH_THE_KERNEL = """
    for _ in 1 2 3; do busybox yes | busybox dd bs=1 of=/dev/null & done > /dev/null 2>&1
    for ((n = 0; n < 100 && SECONDS < 25; ++n)); do
      echo 1 > /proc/sys/kernel/sched_schedstats
      echo 0 > /proc/sys/kernel/sched_schedstats
    done
    kill $(jobs -p)
    echo survived"""


class Machine(ProgramTest):
    def guest(self, *arguments):
        finished = run(GUEST, "-m", 1, "-t", 200, *arguments)
        if finished.returncode == 77:
            self.skipTest(finished.stderr)
        return finished

    def test_outlives_a_kernel_that_patches_itself(self):
        self.assertIn("survived", self.output_of(self.guest("bash", "-c", PATCH_THE_KERNEL)))

    def test_is_ended_if_it_does_not_boot_in_time(self):
        finished = self.guest("-b", 0, "sleep", 1000)
        self.assertEqual(finished.returncode, 125)
        self.assertIn("did not boot", finished.stderr)


if __name__ == "__main__":
    unittest.main()

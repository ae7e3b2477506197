"""The fault simulation, where every datagram takes up to 200 ms."""

import re
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, run

SEEDS = 1000


class SlowNetwork(unittest.TestCase):
    @expected_to_fail
    def test_a_resumed_rank_gets_the_error_of_the_others(self):
        output = run(BIN.parent / "tests/fault_sim", "--queued", 200, "--first", 7000000, "--seeds", SEEDS,
                     "--most-failures", SEEDS, "--threads", 4).stdout
        self.assertIn(f"{SEEDS} runs", output)
        self.assertNotRegex(output, r"FAILED seed \d+: (value|order|entry|agreement):")
        broken = re.search(r"seed \d+: pause: .*", output)
        promise(not broken, broken and broken[0])


if __name__ == "__main__":
    unittest.main()

"""wait_tensor and the tracers, on current PyTorch."""

import unittest
from pathlib import Path

from prefixes import prefix
from programs import BIN, ProgramTest, run_job


class Graphs(ProgramTest):
    def test_on_every_rank(self):
        finished = run_job(2, 1, "env", f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1",
                           prefix("pytorch") / "bin/python", "-B", Path(__file__).with_name("graphs_on_every_rank.py"))
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 2)


if __name__ == "__main__":
    unittest.main()

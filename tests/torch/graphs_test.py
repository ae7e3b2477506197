"""wait_tensor and the tracers, and what PyTorch builds on collectives."""

import unittest
from pathlib import Path

from jobs_test import PYTHON, setUpModule  # noqa: F401
from programs import ProgramTest, run_job


class Graphs(ProgramTest):
    def test_on_every_rank(self):
        finished = run_job(2, 1, *PYTHON, Path(__file__).with_name("graphs_on_every_rank.py"))
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 2)


class Surroundings(ProgramTest):
    def test_on_every_rank(self):
        finished = run_job(2, 1, *PYTHON, Path(__file__).with_name("surroundings_on_every_rank.py"))
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 2)


class Memory(ProgramTest):
    def test_on_every_rank(self):
        finished = run_job(2, 1, *PYTHON, Path(__file__).with_name("memory_on_every_rank.py"))
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 2)


class Signals(ProgramTest):
    def test_on_every_rank(self):
        finished = run_job(2, 1, *PYTHON, Path(__file__).with_name("signals_on_every_rank.py"))
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 2)


class Parallelism(ProgramTest):
    def test_on_every_rank(self):
        finished = run_job(4, 2, *PYTHON, Path(__file__).with_name("parallelism_on_every_rank.py"), self.scratch)
        self.output_of(finished)
        self.assertEqual(finished.stderr.count("OK"), 4)


if __name__ == "__main__":
    unittest.main()

"""Runs the built programs, for tests in Python. CTest says where they are."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

BIN = Path(os.environ["LC_TEST_BIN"])
LATECOMER = BIN / "latecomer"


def run(*argv, timeout_s=240):
    return subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=timeout_s,
                          stdin=subprocess.DEVNULL, check=False)


def run_job(ranks, nodes, *program, restarts=0):
    return run(LATECOMER, "run", "-n", ranks, "--emulate-nodes", nodes, "--max-restarts", restarts,
               "--", *program)


class ProgramTest(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def output_of(self, finished):
        self.assertEqual(finished.returncode, 0, finished.stdout + finished.stderr)
        return finished.stdout

    def summary_of(self, finished):
        return json.loads(self.output_of(finished).splitlines()[-1])

    def workload(self, name, *options):
        folder = tempfile.mkdtemp(dir=self.scratch)
        self.output_of(run(LATECOMER, "workload", name, folder, *options))
        return Path(folder)

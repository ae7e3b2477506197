"""Bugs of start-up that are still open."""

import importlib.util
import sys
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

HERE = Path(__file__).parent
LIBRARY = BIN.parent / "lib/liblatecomer.so"
SKIPPED = 77

LIST_LISTENERS = """
import subprocess, os, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
for line in subprocess.check_output(["ss", "-ltnpH"], text=True).splitlines():
    if f"pid={os.getpid()}," in line:
        print("listens", line.split()[3])
dist.barrier()
"""


class SlurmOpenBugs(ProgramTest):
    @expected_to_fail
    def test_lc_init_may_come_before_mpi_init_under_pmi2(self):
        program = BIN.parent / "tests/mpi_program_mpich"
        if not program.exists():
            self.skipTest("MPICH is not installed")

        def play(way, limit_s):
            return run(HERE / "with-slurm", "srun", "--mpi=pmi2", "-n", 2, "timeout", limit_s,
                       program, way, LIBRARY)

        usual = play("latecomer", 120)
        if usual.returncode == SKIPPED:
            self.skipTest(usual.stderr)
        self.output_of(usual)
        first = play("first", 3)
        if "joined" not in first.stderr:  # The machine is busy.
            first = play("first", 60)
        self.assertIn("joined", first.stderr)
        promise(first.returncode == 0, "MPI_Init did not return")


class TorchOpenBugs(ProgramTest):
    @unittest.skipUnless(importlib.util.find_spec("torch"), "needs PyTorch")
    @expected_to_fail
    def test_a_job_on_one_machine_listens_only_on_loopback(self):
        output = self.output_of(run(
            "env", f"PYTHONPATH={BIN.parent / 'python'}",
            LATECOMER, "run", "-n", 2, "--", sys.executable, "-B", "-c", LIST_LISTENERS))
        addresses = [line.split()[-1] for line in output.splitlines() if "listens" in line]
        promise(all(each.startswith("127.") for each in addresses), f"it listens on {addresses}")


if __name__ == "__main__":
    unittest.main()

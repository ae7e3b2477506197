"""The open bugs of programs that use MPI."""

import time
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run
from whole_step_test import DEADLINE_S, FrozenJob


class OpenBugs(FrozenJob, ProgramTest):
    mpi = "openmpi"

    @expected_to_fail
    def test_a_loop_over_a_probe_hears_of_a_second_loss(self):
        self.freeze(5, 5, "return", "lose_another", [4])
        self.await_lines("stopping", 2)
        time.sleep(DEADLINE_S)
        promise(any(line.startswith("returned") for _, line in list(self.lines)), "the probes went on")

    @expected_to_fail
    def test_a_half_ported_program_keeps_a_serialized_mpi_moving(self):
        program = BIN.parent / "tests/serialized_openmpi"
        outcome = self.output_of(run(Path(__file__).with_name("launch"), "openmpi", 2, 1, program)).strip()
        self.assertIn(outcome, ("moved", "stuck"))
        promise(outcome == "moved", "a send waited for a rank that waited in Latecomer")


if __name__ == "__main__":
    unittest.main()

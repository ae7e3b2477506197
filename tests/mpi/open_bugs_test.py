"""The open bugs of programs that use MPI."""

import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run


class OpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_half_ported_program_keeps_a_serialized_mpi_moving(self):
        program = BIN.parent / "tests/serialized_openmpi"
        outcome = self.output_of(run(Path(__file__).with_name("launch"), "openmpi", 2, 1, program)).strip()
        self.assertIn(outcome, ("moved", "stuck"))
        promise(outcome == "moved", "a send waited for a rank that waited in Latecomer")


if __name__ == "__main__":
    unittest.main()

"""The open bugs of programs that use MPI."""

import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run

# Only the first two ranks make the persistent sum.
INIT_BESIDE_A_COPY = r"""#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, atoms = 1000, all_atoms = 0;
  double sum = 0;
  MPI_Comm pair, copy;
  MPI_Request persistent, requests[2];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pair);
  alarm(4);
  MPI_Comm_idup(MPI_COMM_WORLD, &copy, &requests[0]);
  if (rank < 2) MPIX_Allreduce_init(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, pair, MPI_INFO_NULL, &persistent);
  MPI_Iallreduce(&atoms, &all_atoms, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[1]);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  alarm(0);
  printf("total %d\n", all_atoms);
  return MPI_Finalize();
}
"""


class OpenBugs(ProgramTest):
    @expected_to_fail
    def test_some_ranks_may_make_a_persistent_sum_beside_an_open_copy(self):
        (self.scratch / "program.c").write_text(INIT_BESIDE_A_COPY)
        self.output_of(run("mpicc.openmpi", self.scratch / "program.c", "-o", self.scratch / "program"))
        launch = Path(__file__).with_name("launch"), "openmpi", 3, 3
        self.assertEqual(self.output_of(run(*launch, self.scratch / "program")).count("total 3000"), 3)
        job = run(*launch, f"LD_PRELOAD={BIN.parent}/lib/liblatecomer-openmpi.so", self.scratch / "program")
        promise(job.stdout.count("total 3000") == 3, job.stdout + job.stderr[:200])

    @expected_to_fail
    def test_a_half_ported_program_keeps_a_serialized_mpi_moving(self):
        program = BIN.parent / "tests/serialized_openmpi"
        outcome = self.output_of(run(Path(__file__).with_name("launch"), "openmpi", 2, 1, program)).strip()
        self.assertIn(outcome, ("moved", "stuck"))
        promise(outcome == "moved", "a send waited for a rank that waited in Latecomer")


if __name__ == "__main__":
    unittest.main()

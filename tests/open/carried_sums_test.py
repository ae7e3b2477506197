"""Open bugs of the sums that the shim leaves to MPI."""

import re
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene

SHIM = BIN.parent / "lib/liblatecomer-openmpi.so"
# Such a copy is not set up. The root stops once it has its result, and has begun the barrier that ends the sum.
STOPS_AT_THE_END = """#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, done = 0;
  long double value = 1, total;
  MPI_Comm copy;
  MPI_Request sum;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_idup(MPI_COMM_WORLD, &copy, &sum);
  MPI_Wait(&sum, MPI_STATUS_IGNORE);
  MPI_Ireduce(&value, &total, 1, MPI_LONG_DOUBLE, MPI_SUM, 2, copy, &sum);
  if (rank == 2) {
    for (const double end_s = MPI_Wtime() + 0.3; MPI_Wtime() < end_s && !done;) MPI_Test(&sum, &done, MPI_STATUS_IGNORE);
    raise(SIGSTOP);
  }
  usleep(600000);
  printf("returned %d\\n", MPI_Wait(&sum, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  fflush(stdout);
  pause();
}
"""
SCANS = """#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank;
  double terms[] = {1e100, 1, -1e100}, sum;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Scan(&terms[rank], &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 2) printf("the sum is %g\\n", sum);
  return MPI_Finalize();
}
"""


@unittest.skipUnless(SHIM.exists(), "needs Open MPI")
class CarriedSums(Scene):
    def start_program(self, source):
        (self.scratch / "main.c").write_text(source)
        self.output_of(run("mpicc.openmpi", self.scratch / "main.c", "-o", self.scratch / "main"))
        self.start(LATECOMER, "run", "-n", 3, "--bind", "none", "--",
                   "env", "LATECOMER_WAIT_FOR_STOPPED=0", f"LD_PRELOAD={SHIM}", "./main")

    @expected_to_fail
    def test_a_scan_is_exact(self):
        self.start_program(SCANS)
        self.await_output("the sum is")
        promise("the sum is 1\n" in self.output(), self.output())

    @expected_to_fail
    def test_a_nonblocking_one_on_a_new_communicator_succeeds_on_all_survivors_or_none(self):
        self.start_program(STOPS_AT_THE_END)
        self.await_output("returned", 2)
        promise(len(set(re.findall(r"returned (\d)", self.output()))) == 1, "it has succeeded on one of two")


if __name__ == "__main__":
    unittest.main()

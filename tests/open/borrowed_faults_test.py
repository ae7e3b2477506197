"""Open bugs: wrong results that come of what MPI hides from us."""

import shutil
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene

LIB = BIN.parent / "lib"
SHIM = f"LD_PRELOAD={LIB}/liblatecomer-openmpi.so"

MPI_SUM = r"""
#include <mpi.h>
#include <stdio.h>
int main(void) {
  NUMBER value = 1.5;
  MPI_Init(NULL, NULL);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, TYPE, MPI_SUM, MPI_COMM_WORLD);
  printf("sums %g\n", (double)value);
  return MPI_Finalize();
}
"""


class BorrowedFaults(Scene):
    def compile(self, compiler, name, text, *options):
        if not shutil.which(compiler):
            self.skipTest(f"needs {compiler}")
        (self.scratch / name).write_text(text)
        self.output_of(run("env", "-C", self.scratch, compiler, *options, name))

    def promise_sums(self, expected, *variables):
        self.play(LATECOMER, "run", "-n", 2, "--label", "none", "--", "env", *variables, "./a.out")
        self.await_output("sums", 2)
        sums = [line.split()[1:] for line in self.output().splitlines() if line.startswith("sums")]
        promise(sums == [expected] * 2, f"the ranks got {sums}")

    @expected_to_fail
    def test_quadruple_numbers_are_summed_under_open_mpi_4(self):
        self.compile("mpicc.openmpi", "sum.c", MPI_SUM, "-DNUMBER=_Float128", "-DTYPE=MPI_REAL16")
        self.promise_sums(["3"], SHIM)


if __name__ == "__main__":
    unittest.main()

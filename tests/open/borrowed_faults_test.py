"""Open bugs: wrong results that a compiler or an MPI gives without Latecomer too."""

import shutil
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene

MODULE = Path(__file__).resolve().parents[2] / "include/latecomer/latecomer.f90"
LIB = BIN.parent / "lib"

POINTER = """
program pointers
  use latecomer
  type atom
    real(8) :: charge = 1, mass = 7
  end type
  type(atom), target :: atoms(2)
  real(8), pointer :: charges(:)
  type(c_ptr) :: world
  if (lc_init(world) /= LC_OK) error stop lc_last_error()
  call point(charges)
  call add_up(charges)
  if (lc_comm_free(world) /= LC_OK) error stop lc_last_error()
contains
  subroutine point(p)
    real(8), pointer :: p(:)
    p => atoms%charge
  end subroutine
  subroutine add_up(x)
    real(8) :: x(:), sums(2)
    if (lc_allreduce(world, x, sums, LC_SUM) /= LC_OK) error stop lc_last_error()
    print "(a, 2i3)", "sums", nint(sums)
  end subroutine
end program
"""

QUADRUPLE = r"""
#include <mpi.h>
#include <stdio.h>
int main(void) {
  _Float128 value = 1.5;
  MPI_Init(NULL, NULL);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_REAL16, MPI_SUM, MPI_COMM_WORLD);
  printf("sums %g\n", (double)value);
  return MPI_Finalize();
}
"""


class BorrowedFaults(Scene):
    def promise_sums(self, expected, compiler, name, text, *options, variables=()):
        if not shutil.which(compiler):
            self.skipTest(f"needs {compiler}")
        (self.scratch / name).write_text(text)
        self.output_of(run("env", "-C", self.scratch, compiler, *options, name))
        self.play(LATECOMER, "run", "-n", 2, "--label", "none", "--", "env", *variables, "./a.out")
        self.await_output("sums", 2)
        sums = [line.split()[1:] for line in self.output().splitlines() if line.startswith("sums")]
        promise(sums == [expected] * 2, f"the ranks got {sums}")

    @expected_to_fail
    def test_a_pointer_to_a_component_may_pass_through_the_programs_own_procedure(self):
        self.promise_sums(["2", "2"], "gfortran", "pointers.f90", POINTER, MODULE,
                          f"-Wl,--no-as-needed,-rpath,{LIB}", LIB / "liblatecomer.so")

    @expected_to_fail
    def test_quadruple_numbers_are_summed_under_open_mpi_4(self):
        self.promise_sums(["3"], "mpicc.openmpi", "quadruple.c", QUADRUPLE,
                          variables=[f"LD_PRELOAD={LIB}/liblatecomer-openmpi.so"])


if __name__ == "__main__":
    unittest.main()

"""Open bugs: wrong results that come of what a compiler, the loader or MPI hides from us."""

import shutil
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene

MODULE = Path(__file__).resolve().parents[2] / "include/latecomer/latecomer.f90"
LIB = BIN.parent / "lib"
WITH_THE_MODULE = MODULE, f"-Wl,--no-as-needed,-rpath,{LIB}", LIB / "liblatecomer.so"
SHIM = f"LD_PRELOAD={LIB}/liblatecomer-openmpi.so"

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
    def test_a_section_of_a_pointer_to_a_component_may_be_given(self):
        text = POINTER.replace("call add_up(charges)", 'i = lc_allreduce(world, charges(2:), charges(:1), LC_SUM)\n'
                                                       'print "(a, i3)", "sums", nint(atoms(1)%charge)')
        self.compile("gfortran", "pointers.f90", text, *WITH_THE_MODULE)
        self.promise_sums(["2"])

    @expected_to_fail
    def test_a_pointer_to_a_component_may_pass_through_the_programs_own_procedure(self):
        self.compile("gfortran", "pointers.f90", POINTER, *WITH_THE_MODULE)
        self.promise_sums(["2", "2"])

    @expected_to_fail
    def test_quadruple_numbers_are_summed_under_open_mpi_4(self):
        self.compile("mpicc.openmpi", "sum.c", MPI_SUM, "-DNUMBER=_Float128", "-DTYPE=MPI_REAL16")
        self.promise_sums(["3"], SHIM)


if __name__ == "__main__":
    unittest.main()

"""The open bugs of the Fortran module's lc_allgatherv."""

import shutil
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run, run_job

MODULE = Path(__file__).resolve().parents[2] / "include/latecomer/latecomer.f90"
LIB = BIN.parent / "lib"
PROGRAM = """
program gathers
  use latecomer
  type(c_ptr) :: world
  {kind} :: own(1) = 7, gathered(2) = 0
  if (lc_init(world) /= LC_OK) error stop lc_last_error()
  do i = 1, 2
    if (lc_allgatherv(world, own, gathered, [1_8, 1_8]{more}) /= LC_OK) error stop lc_last_error()
  end do
  if (any(gathered /= 7)) error stop "wrong values"
  if (lc_comm_free(world) /= LC_OK) error stop lc_last_error()
end program
"""


@unittest.skipUnless(shutil.which("gfortran"), "needs gfortran")
class FortranGathers(ProgramTest):
    def promise_success(self, text, *options):
        (self.scratch / "gathers.f90").write_text(text)
        self.output_of(run("env", "-C", self.scratch, "gfortran", "-w", "-fno-backtrace", *options, MODULE, "gathers.f90",
                           f"-L{LIB}", "-llatecomer", f"-Wl,-rpath,{LIB}"))
        job = run_job(2, 1, self.scratch / "a.out")
        self.assertNotIn("wrong values", job.stderr)
        promise(job.returncode == 0, job.stderr)

    @expected_to_fail
    def test_complex_arrays_are_gathered(self):
        self.promise_success(PROGRAM.format(kind="complex(8)", more=""))

    @expected_to_fail
    def test_the_module_works_under_fno_automatic(self):
        self.promise_success(PROGRAM.format(kind="real(8)", more=", LC_FLOAT64"), "-fno-automatic")


if __name__ == "__main__":
    unittest.main()

"""The open bugs of programs that use MPI."""

import sys
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run

HERE = Path(__file__).parent
PRELOAD = f"LD_PRELOAD={BIN.parent}/lib/liblatecomer-openmpi.so"


class OpenBugs(ProgramTest):
    def build_wrapped_library(self, *options):
        wrapper, library = self.scratch / "wrapper.so", self.scratch / "library.so"
        shared = "mpicc.openmpi", "-shared", "-fPIC"
        self.output_of(run(*shared, "-DALONE", *options, HERE / "profiler.c", "-o", wrapper))
        self.output_of(run(*shared, "-DLIBRARY", HERE / "first_sum.c", wrapper, "-o", library))
        return library

    def promise_wrapped(self, *program):
        self.assertEqual(self.output_of(run(HERE / "launch", "openmpi", 2, 1, *program)).count("total 1\n"), 2)
        job = run(HERE / "launch", "openmpi", 2, 1, PRELOAD, *program)
        promise(self.output_of(job).count("total 1\n") == 2, "the wrapper was bypassed")

    @expected_to_fail
    def test_a_wrapper_that_is_opened_later_gets_its_calls(self):
        script = "from ctypes import *; import sys; CDLL(sys.argv[1], RTLD_GLOBAL).count_ranks((c_char_p * 2)())"
        self.promise_wrapped(sys.executable, "-c", script, self.build_wrapped_library())

    @expected_to_fail
    def test_a_wrapper_that_only_a_library_links_may_use_dlsym(self):
        library, program = self.build_wrapped_library("-DWRAPS_PMPI"), self.scratch / "program"
        self.output_of(run("mpicc.openmpi", "-DCALLER", HERE / "first_sum.c", "-Wl,--as-needed", library, "-o", program))
        self.promise_wrapped(program)

    @expected_to_fail
    def test_a_wrapper_may_keep_mpis_address_in_shared_memory(self):
        wrapper, program = self.scratch / "wrapper.so", self.scratch / "program"
        page = "mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0)"
        self.output_of(run("mpicc.openmpi", "-shared", "-fPIC", f"-DKEEPS_IN={page}", HERE / "profiler.c", "-o", wrapper))
        self.output_of(run("mpicc.openmpi", HERE / "first_sum.c", wrapper, "-o", program))
        job = run(HERE / "launch", "openmpi", 2, 1, PRELOAD, "LATECOMER_MPI_SUMMARY=1", program)
        self.assertEqual(self.output_of(job).count("wrapped"), 2)
        promise("2 taken" in job.stderr, "MPI has rounded the sum")

    @expected_to_fail
    def test_a_half_ported_program_keeps_a_serialized_mpi_moving(self):
        program = BIN.parent / "tests/serialized_openmpi"
        outcome = self.output_of(run(Path(__file__).with_name("launch"), "openmpi", 2, 1, program)).strip()
        self.assertIn(outcome, ("moved", "stuck"))
        promise(outcome == "moved", "a send waited for a rank that waited in Latecomer")


if __name__ == "__main__":
    unittest.main()

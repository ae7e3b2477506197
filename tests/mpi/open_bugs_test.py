"""The open bugs of programs that use MPI."""

import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run
from whole_step_test import FrozenJob

HERE = Path(__file__).parent


class OpenBugs(FrozenJob, ProgramTest):
    mpi = "openmpi"

    @expected_to_fail
    def test_no_nonblocking_reduce_to_a_group_of_several_succeeds_beside_its_lost_root(self):
        self.freeze(3, 3, "return", "nonblocking_sum_of_a_pair,nothing", [2])
        (_, found), = self.await_lines("returned 0 .*", 1)
        promise("lost rank 2 " in found[0], found[0])

    @expected_to_fail
    def test_a_wrapper_whose_helper_looks_mpi_up_gets_its_calls_or_is_refused(self):
        def build(compiler, name, *options):
            self.output_of(run(compiler, "-fPIC", "-o", self.scratch / name, *options))
            return self.scratch / name

        (self.scratch / "helper.c").write_text("#include <dlfcn.h>\nvoid* find(char* name) { return dlsym(0, name); }")
        (self.scratch / "wrapper.c").write_text("""int puts(const char*); void* find(char*);
            int MPI_Finalize(void) { puts("wrapped"); return ((int (*)(void))find("PMPI_Finalize"))(); }""")
        helper = build("cc", "helper.so", "-shared", self.scratch / "helper.c")
        wrapper = build("cc", "wrapper.so", "-shared", self.scratch / "wrapper.c", helper)
        library = build("mpicc.openmpi", "library.so", "-shared", "-DLIBRARY", HERE / "first_sum.c", wrapper)
        program = build("mpicc.openmpi", "program", "-DCALLER", HERE / "first_sum.c", library, "-Wl,--as-needed")
        self.assertIn("wrapped", self.output_of(run(HERE / "launch", "openmpi", 1, 1, program)))
        job = run(HERE / "launch", "openmpi", 2, 1, f"LD_PRELOAD={BIN.parent}/lib/liblatecomer-openmpi.so", program)
        promise("wrapped" in job.stdout or "wrapper.so' wraps " in job.stderr, job.stdout + job.stderr)

    @expected_to_fail
    def test_a_half_ported_program_keeps_a_serialized_mpi_moving(self):
        program = BIN.parent / "tests/serialized_openmpi"
        outcome = self.output_of(run(Path(__file__).with_name("launch"), "openmpi", 2, 1, program)).strip()
        self.assertIn(outcome, ("moved", "stuck"))
        promise(outcome == "moved", "a send waited for a rank that waited in Latecomer")


if __name__ == "__main__":
    unittest.main()

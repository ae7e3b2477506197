"""What only current MPIs have: their calls, the standard interface, and ULFM."""

import re
import sys
import tempfile
import unittest
from pathlib import Path

from prefixes import prefix
from programs import BIN, ProgramTest, run

HERE = Path(__file__).parent
DEADLINE_S = 2
LIB = BIN.parent / "lib"
# The environment, the compiler wrapper and the library of each kind of MPI.
KINDS = {"openmpi": ("openmpi", "mpicc", "libmpi.so.40"),
         "mpich": ("mpich", "mpicc", "libmpi.so.12"),
         "abi": ("mpich", "mpicc_abi", "libmpi_abi.so.1")}


def mpicc(kind, *arguments):
    environment, wrapper, _ = KINDS[kind]
    folder = prefix(environment)
    return run("env", "OMPI_CC=cc", "MPICH_CC=cc", folder / "bin" / wrapper, *arguments,
               f"-Wl,-rpath,{folder}/lib,--allow-shlib-undefined")


def launch(kind, ranks, nodes, *program, options=""):
    environment = KINDS[kind][0]
    return run("env", f"MPIEXEC={prefix(environment)}/bin/mpiexec", f"MPIEXEC_OPTIONS={options}", HERE / "launch",
               environment, ranks, nodes, *program, timeout_s=120)


def preload(kind):
    return f"LD_PRELOAD={LIB}/liblatecomer-{kind}.so"


class EveryCall(ProgramTest):
    def test_each_call_of_mpi_h_is_the_shims_or_is_listed_as_local(self):
        lines = (HERE / "local_calls.txt").read_text().splitlines()
        local = "|".join(line for line in lines if line and not line.startswith("#"))
        source = self.scratch / "empty.c"
        source.write_text("#include <mpi.h>\n#ifdef OPEN_MPI\n#include <mpi-ext.h>\n#endif\n")
        for kind in KINDS:
            with self.subTest(kind):
                declared = set(re.findall(r"\bP(MPIX?_\w+) *\(", self.output_of(mpicc(kind, "-E", source))))
                self.assertLessEqual({"MPI_Waitall", "MPI_Session_init", "MPI_Allreduce_init"}, declared)
                self.assertEqual("MPIX_Comm_agree" in declared, kind != "abi")
                ours = self.output_of(run("nm", "-D", "--defined-only", "-j", LIB / f"liblatecomer-{kind}.so")).split()
                missed = [name for name in sorted(declared) if not re.fullmatch(f"MPIX?_({local})(_c)?", name)
                          and not {name, f"P{name}"} <= set(ours)]
                self.assertEqual(missed, [])


class Interfaces(ProgramTest):
    def test_the_right_shim_sums_exactly_and_a_wrong_one_names_it(self):
        for kind in KINDS:
            self.output_of(mpicc(kind, HERE.parent / "packaging/with_shim/sum.c", "-o", self.scratch / kind))
            for shim in KINDS:
                with self.subTest(program=kind, shim=shim):
                    finished = launch(kind, 3, 2, preload(shim), self.scratch / kind)
                    self.assertEqual(finished.returncode == 0, shim == kind, finished.stderr)
                    self.assertEqual(f"needs liblatecomer-{kind}.so" in finished.stderr, shim != kind)

    def test_so_it_does_if_an_interpreter_has_opened_mpi_privately(self):
        for kind, shim in ("abi", "mpich"), ("openmpi", "abi"), ("mpich", "openmpi"):
            environment, _, library = KINDS[kind]
            script = f"import ctypes; ctypes.CDLL('{prefix(environment)}/lib/{library}'); ctypes.CDLL(None).MPI_Init(0, 0)"
            self.assertIn(f"needs liblatecomer-{kind}.so", run("env", preload(shim), sys.executable, "-c", script).stderr)

    def test_a_wrapper_that_looks_mpi_up_finds_the_shim_and_one_behind_mpi_is_refused(self):
        wrapper, program = self.scratch / "wrapper.so", self.scratch / "program"
        page = "mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0)"
        for kind, (environment, _, library) in KINDS.items():
            with self.subTest(kind):
                self.output_of(mpicc(kind, "-shared", "-fPIC", f"-DKEEPS_IN={page}", HERE / "profiler.c", "-o", wrapper))
                self.output_of(mpicc(kind, HERE.parent / "packaging/with_shim/sum.c", wrapper, "-o", program))
                self.assertEqual(self.output_of(launch(kind, 3, 2, preload(kind), program)).count("wrapped"), 3)
                behind = launch(kind, 3, 2, f"{preload(kind)} {prefix(environment)}/lib/{library}", program)
                self.assertNotEqual(behind.returncode, 0)
                self.assertIn("wrapper.so' wraps ", behind.stderr)


class Ulfm(ProgramTest):
    @classmethod
    def setUpClass(cls):
        cls.program = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "ulfm"
        mpicc("openmpi", HERE / "ulfm.c", "-o", cls.program).check_returncode()

    def play(self, ranks, nodes, survivors, *scenario):
        """Without the second option, Open MPI's MPI_Finalize may hang after a loss, also without the shim."""
        finished = launch("openmpi", ranks, nodes, preload("openmpi"), "LATECOMER_MPI_SUMMARY=1", self.program,
                          *scenario, options="--with-ft ulfm --mca async_mpi_finalize 1")
        self.assertEqual(finished.stdout.count(f"finished on {survivors}\n"), survivors, finished.stderr)
        self.assertIn(f"over all {survivors} ranks", finished.stderr)
        for seconds in re.findall(r"error after (\S+) s", finished.stdout):
            self.assertLess(float(seconds), DEADLINE_S)
        return finished.stderr

    def test_sums_are_exact_and_taken_after_each_loss(self):
        for scenario in "blocking", "overlapped":
            for nodes in 1, 2, 6:
                with self.subTest(scenario, nodes=nodes):
                    self.assertNotRegex(self.play(6, nodes, 3, scenario, 0, 4, 2), "allreduce .*carried")

    def test_ranks_may_die_at_any_time_also_during_a_repair(self):
        for nodes, delays_us in (1, (3000, 5000, 20000)), (3, (500, 9000, 9000)), (6, (15000, 1000, 30000)):
            self.play(6, nodes, 3, "any_time", *delays_us)

    def test_a_carried_sum_fails_as_mpis_own_would(self):
        self.assertRegex(self.play(5, 2, 3, "carried", 1, 3), "iallreduce .*carried")

    def test_a_handler_may_jump_out_of_the_wait_for_a_carried_sum(self):
        self.play(4, 1, 3, "jumps")

    def test_a_revocation_ends_sums_whose_ranks_are_all_alive(self):
        for nodes in 1, 3:
            self.play(4, nodes, 4, "revoked")

    def test_calls_among_survivors_hear_of_no_loss(self):
        self.play(4, 2, 3, "bystanders")

    def test_a_rank_that_only_we_had_given_up_goes_on_with_the_others(self):
        self.play(4, 4, 4, "paused", 2)


if __name__ == "__main__":
    unittest.main()
